# A node that only keeps files passes for its dead coordinator

This bug is open. It breaks P66.

**Who found it.** A model, in an independent test of [the fix before it](a-dead-coordinator-beside-a-node-counted-as-sound.md).

**How it showed.** One of three coordinators lost its disk. Its machine had `nodes = 0`, and only `bondchain node` was started there again. A second was drained, said `DRAINED`, and was wiped.
The store then said `confirmed writes may have been lost`. With `nodes = 1` the drain is held up.

**Cause.** `Drain._absent_members` asks whether the node `NAME-files` answers, which runs with the coordinator. But a machine without nodes calls its own file keeper `MACHINE-files`, and the two names are the same by default.

**A fix to try.** Ask the store which members serve, which would also end [the bug beside it](a-coordinator-without-its-etcd-counts-as-sound.md). Or tell the two file keepers apart.

**Test.** `tests/open_bugs/operating/storage_node_passes_for_its_dead_coordinator.py`, an expected failure.
