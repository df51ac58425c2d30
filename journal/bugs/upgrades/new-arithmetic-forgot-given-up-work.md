# New arithmetic forgot what a run had given up

**How it showed.** A run had once had `--new-arithmetic`. After a wrong `machine gone` it began again. Its checkpoint at gate 35,685 was put back when it was at gate 6,118, and was erased.

**Found by.** An independent test of all that can take a result away, by a model.

**Cause.** An attempt that begins before the change computes other bits than the given-up work has. To keep the two from mixing, that work was forgotten.

**Fix.** It is kept as a *fork*, with all its readings and its list of arithmetics. If it turns up while it is further on, it takes the place of all that the run has saved. Restoring the checkpoint alone would have joined the series of two trajectories.

The simulator now counts a fork among the given-up work, and lets it share files with the run. A unit test that required the forgetting now requires that nothing mixes.

**Tests.** `tests/protocol/run/test_arithmetic.py`, and `test_a_run_with_two_arithmetics_takes_back_its_checkpoints_after_it_has_begun_again` in `tests/simulation/files/test_finished_results.py`.

**Cost.** Those files stay until the run has got as far again.
