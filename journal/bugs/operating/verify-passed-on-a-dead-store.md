# `verify` passed on a dead store

**Found by** an independent test of the operator's tools.

**How it showed.** On a SQLite coordinator's former host, `verify --config` passed although a result was lost.

**Cause.** Any file at the store's path was taken for the store, [as by a backup](../backups/a-backup-copied-a-dead-store.md).

**Fix.** It refuses a file that nobody has open while the coordinator listens. While that is stopped, the file is still checked, with the note that no leader was asked: a host behind NAT looks just like a former one.

**Test.** `test_a_store_that_the_coordinator_has_left_behind_is_not_checked` in `tests/launch/test_verify.py`.

**Cost.** One more connection.
