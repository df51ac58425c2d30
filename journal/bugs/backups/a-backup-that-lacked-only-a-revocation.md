# A backup that lacked only a revocation passed for the newer store

**How it showed.** After a backup, one token was revoked and one was made. The backup was put back on all coordinators, and then the newer store on one. That one erased it and joined the others, so the revoked token stayed in force.

**Found by.** An attack on [the fix for stores that have diverged](../store/a-backup-that-ran-overwrote-the-newer-store.md).

**Cause.** A member gives up its store only for one that lacks none of its commits. But only commits that save something were counted.

**Fix.** Those that change a token, or what the operator has said of a machine, are counted too. Not in a store that has had no run, as that may only stand in for one whose disk is late.

**Test.** `test_a_backup_that_lacks_only_a_token_or_a_revocation_does_not_pass_for_the_newer_store` in `tests/simulation/files/test_restored_store.py`.

**Cost.** Each such commit takes one more sync, and a new mark on each machine.
