# An older store replaced a newer backup

**Fixed.** Found by an independent test of the operator's tools, by a model. A coordinator's disk came back as an old snapshot. The next nightly backup overwrote the only record of a finished job.

**Cause.** Only the stores' ids were compared.

**Fix.** A backup is not replaced if it has a later revision, a later job or attempt, or another job under the same number, nor after a restore of an older one, or of any that lacks its jobs. An independent test of the fix found that last case. A plain copy that has overtaken it in all of these passed, which has [since been fixed](a-plain-copy-overtook-a-newer-backup.md).

**Test.** `test_a_store_that_was_put_back_does_not_replace_a_newer_backup` in `tests/launch/test_backups.py`.

**Cost.** After restoring an older backup, the nightly one needs a new file.
