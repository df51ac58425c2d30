# A coordinator whose etcd alone is frozen counts as sound

This bug is open. It breaks P66.

**Who found it.** A model, in an independent test of [the fix before it](a-dead-coordinator-beside-a-node-counted-as-sound.md), which names it as a cost.

**How it showed.** The etcd of one of three coordinators was frozen, and `store status` called it `catching up with the others`. A second was drained, said `DRAINED`, and was wiped. No job was confirmed in the next 30 s.

No write was seen to be lost. In another try, the first had an empty disk and its etcd's port was taken. The store came back by itself once that port was free.

**Cause.** `Drain._absent_members` asks only whether the coordinator's file keeper answers.

**A fix to try.** Tell the leader's roster which members serve, as `store status` knows.

**Test.** `tests/open_bugs/operating/coordinator_without_its_etcd_counts_as_sound.py`, an expected failure.
