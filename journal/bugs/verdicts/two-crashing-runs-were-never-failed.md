# Two runs that crash their nodes were never failed

**Open.** Nothing is lost, and no answer is wrong.

**How it shows.** Two runs crash every node that they get. One of them was tried about 40 times in 600 simulated seconds, and crashed 37 times at the same gate of the same node. Neither was failed, though a healthy run beside them finished.

**Found by.** The fault simulator, seed 100900191. It fails in the same way at 7f5052ef.

**Cause.** Not established. Each run keeps getting the same node, while the other has the other one. So it may never get the crash on a second machine that would show the run to be at fault.

**Test.** `test_two_runs_that_crash_their_nodes_both_end` in `tests/simulation/test_seeds.py` was expected to fail. At 24e3b521 it passes, since later changes gave that seed another story, and
nobody noticed because the expected failure was not strict. It is now a plain test. We looked for a script in its place: of about 210 scripted stories with two
crashing runs on two or three machines, with other sites, clocks, delays and grace periods, none showed the bug. None of them had a fault beside the crashes.
So the bug has no test that fails, and nothing shows that it is gone.

**What is left to try.** No fix was tried. A quarantined run could wait for a node on which it has not crashed yet.
