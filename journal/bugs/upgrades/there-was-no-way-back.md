# Whoever upgraded from 0.1 too early could not switch back

**How it showed.** The guide of 0.1 promised that begun runs then only pause, and go on when one switches back. But its coordinators crashed at every start, and no other release can finish those runs.

**Found by.** Not recorded.

**Cause.** To pause a run, the leader writes its record again. That added three fields with their defaults, in the two places where 0.1 refuses unknown ones.

**Fix.** The record of a run of 0.1, which is known by the name of its program, leaves them out (`protocol/drafts.py`).

**Test.** `test_the_first_release_can_still_read_its_runs_once_we_have_paused_them`. By hand, with a real 0.1, on SQLite and on etcd: a run was saved, the cluster was upgraded, a ladder
was run and deleted, and the cluster went back. The run went on from its checkpoint to the bits of 0.1's reference, and was served after a second upgrade.
Begun jobs of b0c0a14 went on after switching back even before this fix.

**Cost.** None. Jobs that a later release has accepted must be deleted first, since 0.1 cannot check the names of their files.

## Since 0.3

The way back is to restore a backup, and the code that kept entries readable for 0.1 is gone: see [the migration](../../saving/migration.md).
