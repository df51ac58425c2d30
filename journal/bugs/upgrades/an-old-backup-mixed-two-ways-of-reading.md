# An old backup mixed two ways of reading

**Found by** a model's test of the operator's tools.

**How it showed.** After a backup of 0.3 was restored, one series had a traversed point and local ones, and said `local`. It was 2.9e-4 from that reference.

**Cause.** The conversion let a run that had saved nothing read locally. In a backup, such a run then adopts what 0.3 has read since.

**Fix.** Only a job none of whose runs has an arithmetic yet reads locally. Work that such a job has done since is of another lineage.

**Test.** `test_a_job_that_has_begun_goes_on_being_traversed` in `tests/release/test_migration.py`.

**Cost.** A job of 0.3 that has begun and saved nothing is read the slower way.
