# A read that silenced a node named no disk

**Found** in the project's own records: it was left over from [the fix for hung reads](a-disk-whose-reads-hung-went-unnoticed.md).

**Seen.** A node whose read of a program hung was replaced as a silent one, and no warning named its disk.

**Cause.** Some pages of a program are read under the node's lock. The read was timed, but the report that would tell of it needs that lock.

**Fix.** A thread with streams of its own repeats the node's last report, with the age of the read (`runtime/hang_alarm.py`). The leader takes only that age from it, so the node still counts as silent, and is replaced.
Reading all pages outside the lock would have changed the path of every gate, and the node's sites would still have been stuck.

**Test.** `tests/runtime/test_hang_alarm.py`, on real processes with a pretended read.

**Cost.** One more thread in each node, which wakes twice a second. The rollback remains.
