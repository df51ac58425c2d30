# A coordinator whose etcd alone is frozen counts as sound

It broke P66.

**Who found it.** A model, in an independent test of [the fix before it](a-dead-coordinator-beside-a-node-counted-as-sound.md), which names it as a cost.

**How it showed.** The etcd of one of three coordinators was frozen, and `store status` called it `catching up with the others`. A second was drained, said `DRAINED`, and was wiped. No job was confirmed in the next 30 s.

No write was seen to be lost. In another try, the first had an empty disk and its etcd's port was taken. The store came back by itself once that port was free.

**Cause.** A drain asked only whether the coordinator's file keeper answers.

**Fix.** The leader already asks each coordinator twice a second what its member of etcd does, for `store status`. A member that does not say `serving`, or gives no answer, now counts as down for drains. That replaces the rule about the file keeper.

**Cost.** Of three coordinators, none gets `DRAINED` while another rejoins, or while the leader cannot reach its guard's port. A member that fails just before the file is written, or afterwards, is still missed.

**Test.** `test_a_member_is_down_for_drains_unless_its_coordinator_says_that_it_serves` in `tests/runtime/test_coordinator.py`, and `test_a_member_that_is_down_counts_although_a_node_of_its_machine_answers` in the simulator. The finder's script and its control pass on real processes, where no test of it is left.
