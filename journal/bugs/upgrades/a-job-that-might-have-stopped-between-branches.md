# A job that might have stopped between branches was refused

**Fixed where the result is right.** Found by an independent test of fixes, by a model. Commit 7a6028b3 had finished a job with `--stop-below-fidelity` and a barrier in each branch. Its command was then refused.

**Cause.** Today's program has one barrier for both branches, and dynamic programs had to have equal barriers.

**Fix.** The [comparison by actions](an-old-dynamic-run-was-refused.md) also tells whether each new barrier is among the old ones. A run that stopped at none of the old ones has the result that today's would have.
A job that has read at such barriers, or still may, stays refused: no shot had those states, and to replace them would drop what it has saved. Of a list, the ledger does not say where each circuit ended.

**Tests.** `tests/release/test_repeated_commands.py` and `tests/service/test_same_job.py`. The script in `tests/open_bugs` now reads a series.

**Cost.** None.
