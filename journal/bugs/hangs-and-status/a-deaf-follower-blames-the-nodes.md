# A follower that hears no node calls running runs paused

**This bug is open.** It touches only a status that is marked stale.

**How it showed.** In the audit's seed 4200 a coordinator's ports were closed for 40 s, and another took the lead. The gates went on. Each of three stale statuses
from the first said "paused: no answer from" a healthy node, and named the leader.

**Cause.** `run_status` in `protocol/leader/status.py` takes a node that this coordinator does not hear for silent, also when another coordinator leads and hears it.

**What a fix must mind.** A follower's copy of the ledger can be seconds old. If it ignored all silence, it would call a run `running` on a machine that is off.

**Test.** `test_a_follower_that_hears_no_node_calls_no_running_run_paused` in `tests/simulation/test_leading.py`, which is expected to fail.
