# A restore made an old release erase later jobs

**Fixed.** Found by an independent test of the operator's tools, by a model. Release 0.1 was started on its restored backup, and erased a later job's files within seconds.

**Cause.** A restore skips 100,000 numbers. Before 0.2, any run up to the last number that the store lacked counted as deleted.

**Fix.** In such a store the restore only notes the number, and the migration skips to it.

**Test.** `test_a_store_of_release_0_1_skips_its_numbers_only_when_it_is_migrated` in `tests/launch/test_backups.py`.

**Cost.** The old release gives out the later jobs' numbers again, as it does after a plain copy is put back. An independent test of the fix showed two results of that.
After an upgrade, such a job adopted the result of its namesake, so a lineage now covers the job's inputs. And the old release's new job erases its namesake's readings, which has [since been fixed](an-old-release-gave-ids-again.md).
