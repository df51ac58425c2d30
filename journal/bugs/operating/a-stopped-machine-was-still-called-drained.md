# A machine that had just stopped was still called drained

**Found by.** [A walk through the operator's guide](../../testing/operators-second-walk.md), by a model.

**How it showed.** For some seconds after a drained machine had stopped, `drain --wait` still called it drained (P87).

**Cause.** A machine counts as listed until it has been silent for 2.5 s.

**Fix.** The list of machines calls one drained only once its file keeper has answered orders that were sent after the call began.

**Test.** `test_a_drained_machine_that_has_only_just_stopped_is_not_called_drained`, in `tests/cli/test_operate.py`.

**Cost.** While a drained machine is up, listing the machines or reading the metrics waits for its next heartbeat, and for at most 2.5 s.
