# A run that is repeated on two machines ends before its second copies are made

**This is open.** Nothing is lost, and no answer is wrong.

**How it showed.** `run --dir` had finished on one machine. The same command with `--machines 2` gave the result at once, with no warning, and `verify` then found 603 files on only one machine (P8, P68).

**Found by.** A tester of the core.

**Cause.** The second copies are made in the background, and `run` stops its cluster as soon as it has the result. A cluster that is left up makes them.

**Test.** `test_a_finished_run_that_is_repeated_on_two_machines_gets_its_second_copies` in `tests/launch/test_one_host.py` is expected to fail.

**What is left to try.** No fix was tried. `run` could wait for the copies, which takes a count of them in the status.
