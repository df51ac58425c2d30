# Two runs that crash their nodes were never failed

Nothing is lost, and no answer is wrong.

**How it shows.** Two runs crash every node that they get. One of them was tried about 40 times in 600 simulated seconds, and crashed 37 times at the same gate of the same node. Neither was failed, though a healthy run beside them finished.

**Found by.** The fault simulator, seed 100900191. It fails in the same way at 7f5052ef.

**The first guess.** Each run keeps getting the same node, while the other has the other one. So it may never get the crash on a second machine that would show the run to be at fault.

**Test.** `test_two_runs_that_crash_their_nodes_both_end` in `tests/simulation/test_seeds.py` was expected to fail. At 24e3b521 it passes, since later changes gave that seed another story, and
nobody noticed because the expected failure was not strict. It is now a plain test. We looked for a script in its place: of about 210 scripted stories with two
crashing runs on two or three machines, with other sites, clocks, delays and grace periods, none showed the bug. None of them had a fault beside the crashes.
So the bug had no test that failed.

**A cause.** That seed also fills one disk of three for good, and makes all machines sick for a moment. A script with those two faults shows the same symptom. Each run has seen both working machines fail a control.
It gets one of them again and crashes there, and then avoids both, so it stays where it is. It needs a second witness, since the machine with the full disk counts as one that could be asked.
With only one machine sick, none of 14 scripts showed it. The seed itself passed on an unoptimised build of 7f5052ef, so it is not proven that this was its cause.

**Fix,** with [the table](../../surviving/escalation.md). If all machines at work are avoided and one is held to be sick, the run must go to the one on which it failed longest ago. The party with the least choice picks its node first.

**Test.** "two crashing runs" in `tests/simulation/test_blame.py`, which fails with the rules before.
