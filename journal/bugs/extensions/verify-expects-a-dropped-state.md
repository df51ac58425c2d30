# `verify` expects a rung to go on from a state that was rightly dropped

Nothing was lost, and no result was wrong.

**How it showed.** In the audit's seed 4304, both copies of two readings of a finished ladder with `--keep-state` were damaged. Their rungs ran again from gate 0, and the result
was the reference's. But `verify` said `attempt 2 began at gate 0, but the newest checkpoint was at gate 1610` (P68).

**Found by.** The audit, seed 4304.

**Cause.** Only the rung that gives the result keeps its final state. The others' are dropped, which the history does not record. A rung's `keep_state` changes as the ladder
is climbed, and `verify` applied its last value to the rung's whole history.

**Fix.** A finished rung of a job that keeps its state may go on from that state or from gate 0, and from nothing else. So `verify` cannot tell if the top rung
passes over its state; the audit can.

**Test.** `test_a_rung_may_have_given_up_its_state_for_a_larger_caps` in `tests/launch/test_verify.py`.
