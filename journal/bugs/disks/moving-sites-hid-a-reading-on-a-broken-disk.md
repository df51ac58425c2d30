# Moving sites hid a reading on a broken disk

**How it showed.** Simulator seed 1041000000000700942 never ended: a finished reading was written 520 times to a broken disk while the cuts kept moving.

**Found by.** The fault simulator, seed 1041000000000700942, in the outside review of b0c0a14.

**Cause.** Time in which some node is busy did not count towards any wait, and here two nodes were moving sites at every look.

**Fix.** Being busy no longer holds the wait while a reading lies on a machine whose disk has failed (`HealthCheck._waits_for_bad_disk`).

**Tests.** `tests/simulation/test_stalls.py`, "never stop moving sites". The seed is among those that once failed, with 1052000000000001217,
which met [the fall-back](a-checkpoint-was-destroyed-for-being-out-of-reach.md).

**Cost.** An attempt that is in one very long gate, with a reading on a failed disk, is given up without waiting for that gate.
