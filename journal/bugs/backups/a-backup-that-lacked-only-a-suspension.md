# A backup that lacked only a suspension passed for the newer store

**How it showed.** After a backup, a queued run was suspended. The backup was put back on all coordinators, and then the newer store on one. That one erased it and joined the others, and the run was computed.

**Found by.** An attack on the fixes for backups.

**Cause.** As [for a revocation](a-backup-that-lacked-only-a-revocation.md), whose fix counted only two kinds of command.

**Fix.** Every commit of commands is counted, in a store that has had a run (`protocol/cluster/lineage.py`).

**Test.** `test_a_backup_that_lacks_only_a_command_about_a_waiting_run_does_not_pass_for_the_newer_store` in `tests/simulation/files/test_restored_store.py`.

**Cost.** A suspension, a resumption or a change of priority takes one more sync, and a new mark on each machine.
