# Backups of release 0.1 were matched with the wrong cluster

**Found** by an independent test of the operator's tools, by a model. Another cluster's backup was restored, and a cluster's own then called its disks foreign.

**Cause.** Such a store has no id. The restore skipped its check, and the migration worked the id out from the oldest run, which may have been deleted before the upgrade.

**Fix.** Each of the backup's runs gives a possible id. The restore takes the one that the marks or the replaced store have, and a plain copy the one in its coordinator's data folder.
With no match the backup is refused, unless all that the cluster has had came after it. Two stores without ids are strangers if they share no job, and gave one number to two.

**Test.** `test_a_backup_of_release_0_1_gets_its_clusters_id_though_its_runs_were_deleted` and the two after it, in `tests/launch/test_backups.py`.

**Cost.** A cluster with no trace of its first jobs cannot tell its own backup of those from another's, and takes it.
