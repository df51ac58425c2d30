# A kept program lost its warning

**How it showed.** An edited circuit was sent with `--keep-program` and another option of speed. When that call was repeated, the result was the old circuit's, without its warning.

**Found by.** A test of the clients and connectors.

**Cause.** A submission that changed the job gave it its seal. The same upload then counted as the same circuit.

**Fix.** The seal is not taken from an upload that has another program. No seal counts while a job keeps its program unchecked, which covers stored jobs that have the wrong one and still warn.

**Test.** `test_a_kept_program_does_not_get_the_seal_of_another_circuit` in `tests/simulation/test_changed_jobs.py`.

**Cost.** Nothing. A stored job that has already lost its warning cannot be told from a sound one.
