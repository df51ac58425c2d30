# A run that is repeated on two machines ends before its second copies are made

**How it showed.** `run --dir` had finished on one machine. The same command with `--machines 2` gave the result at once, with no warning, and `verify` then found 603 files on only one machine (P8, P68).

**Found by.** An independent test of the core.

**Cause.** The second copies are made in the background, and `run` stops its cluster as soon as it has the result. A cluster that is left up makes them.

**Fix.** With `--dir`, `run` keeps its cluster up until the store names two holders for each file, and both have it (`launch/copies.py`). It reads the store and the folders, since all are on its host.
We had thought that this takes a count in the status. But a new leader needs some seconds before it can give one, which every run would have paid.
If no copy arrives for three grace periods, `run` says so and gives its result.

**Test.** `test_a_finished_run_that_is_repeated_on_two_machines_gets_its_second_copies` in `tests/launch/test_one_host.py`.
