# A refused batch counted layers that it never tried

**How it showed.** A node refused its memory to a batch of the layers 103 to 125. The next attempt got to layer 120 before another shortage. The run was then kept off that node, and failed on the other as too large.

**Found by.** `test_passing_shortages.py`, once other changes had dealt its story anew, at d9bfca13.

**Cause.** A shortage is a repeat if the run has not got past the layer at which it last failed. That was taken to be the batch's last, which is right only for a task that has crashed somewhere in it.

**Fix,** in `protocol/run/escalation.py`. A task that was refused has failed at its first layer.

**Test.** "are no repeats" in `tests/protocol/run/test_quarantine.py`, which needs no simulator.

**Cost.** A run that really is too large may get another attempt, if it has got further than in the last.
