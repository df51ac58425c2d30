# A dead coordinator counted as sound, since a node of its machine answered

**Found by.** An independent test of [the fix before it](a-drained-coordinator-was-needed-once-another-was-gone.md), by a model.

**How it showed.** One of three coordinators lost its disk, and only the node that shares its machine was started again. A second was drained, said `DRAINED`, and was wiped. The store then said `confirmed writes may have been lost` (P66).

**Cause.** A member counted as present if any process listed its machine's data folder.

**Fix.** The file keeper that starts and stops with the coordinator must answer too. Asking etcd which members vote would be exact, but the leader's decisions know nothing of those.

**Test.** `test_a_member_that_is_down_counts_although_a_node_of_its_machine_answers` in `tests/simulation/files/test_draining_the_store.py`, which failed before. The finder's script passes on real processes.

**Cost.** A coordinator whose file keeper is paused holds up the drain of another. One whose etcd alone is down or behind still counts as sound, so the operator must look at `store status` before wiping one.

**Later.** [The member's own state](a-coordinator-without-its-etcd-counts-as-sound.md) has replaced the rule about the file keeper.
