# A store that was older than a machine drained its mount point

**Found** by a model, in a reading of the code. On real processes, two machines were called drained while their disks were not mounted, and a result left with those disks.

**Cause.** A store expects of an unknown machine whatever folder it first shows. After `store restore` a blank folder was doubted, but only until a repair had put the store's mark there.

**Fix.** [Each machine notes its own folder](../../saving/what-a-store-cannot-see.md), and such a store expects that one. What has been saved on the mount point no longer matters.

**Test.** `test_a_mount_point_is_not_drained_under_an_older_store_though_files_are_saved_there` in `tests/simulation/files/test_draining.py`, and `tests/runtime/test_folder_note.py`.

**Cost.** One small file on each machine, for which the node's unit needs a folder.
