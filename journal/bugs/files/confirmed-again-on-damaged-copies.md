# A failed run was confirmed again on damaged copies of its circuit

**How it showed.** Both copies of a run's request and of its program were damaged. The run failed for the request, and was submitted again before the program's damage had been noticed.
It was confirmed, the sound upload was thrown away, and the run failed again with no further fault.

**Found by.** A check of clients' records against every promise.

**Cause.** Staging took an input for saved if two machines listed it. For a new run those copies have just been written. For one that is submitted again, nothing had read them.

**Fix.** Such a run is confirmed only once each holder has read its copy and listed it anew. A damaged one drops out of the list, and is made again from the upload.
The order for that is a transfer of the file onto itself, with the new field `must_read`.

**Test.** `test_a_failed_run_is_confirmed_again_only_with_two_intact_copies_of_its_circuit` in `tests/simulation/files/test_bad_files.py`.

**Cost.** One more reading of the inputs on two machines, and one more round trip, when a failed run is submitted again. A file keeper of an earlier version ignores the order, so the machines must have been upgraded too.
If a file keeper is replaced in just that moment, the new one's first list passes for the answer.
