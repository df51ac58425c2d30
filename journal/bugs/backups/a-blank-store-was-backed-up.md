# A blank store was backed up and restored

**Found** by an independent test of the operator's tools, by a model. A coordinator's disk was emptied. Its blank store refused submissions, but `store backup` succeeded with 6 keys, and `store restore` took that file.
The same test suspected, rightly, that another store's backup would replace one of release 0.1.

**Cause.** Only a store with no key at all was refused. The other checks compared ids, which a blank store and one of 0.1 lack.

**Fixed.** A store that has had no job is not backed up if `last-job`, a mark or a run's folder shows jobs, on this host or to the coordinator. Its backup is restored only if it has the cluster's own id,
or nothing on the host shows jobs. A backup without an id is replaced only by one that shares a job with it.

**Tests:** those of the blank store and of release 0.1 in `tests/launch/test_backups.py`, and that of another host in `tests/cli/test_store.py`.

**Cost.** A cluster that begins anew beside its old runs' folders has no backup until its first job.
