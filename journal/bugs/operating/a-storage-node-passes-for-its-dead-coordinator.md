# A node that only keeps files passes for its dead coordinator

It broke P66.

**Who found it.** A model, in an independent test of [the fix before it](a-dead-coordinator-beside-a-node-counted-as-sound.md).

**How it showed.** One of three coordinators lost its disk. Its machine had `nodes = 0`, and only `bondchain node` was started there again. A second was drained, said `DRAINED`, and was wiped.
The store then said `confirmed writes may have been lost`. With `nodes = 1` the drain is held up.

**Cause.** A drain asked whether the node `NAME-files` answers, which runs with the coordinator. But a machine without nodes calls its own file keeper `MACHINE-files`, and the two names are the same by default.

**Fix.** A drain now goes by [what each coordinator says of its member](a-coordinator-without-its-etcd-counts-as-sound.md), and by no node's name.

**Test.** `test_a_member_is_down_for_drains_unless_its_coordinator_says_that_it_serves` in `tests/runtime/test_coordinator.py`, and `test_a_member_that_is_down_counts_although_a_node_of_its_machine_answers` in the simulator. The finder's script and its control pass on real processes, where no test of it is left.
