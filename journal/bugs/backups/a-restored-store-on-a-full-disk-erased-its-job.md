# A restored store on a full disk erased its own job

**Found by** an independent test of the trash's fixes, on the real programs.

**How it showed.** A deletion was undone by a restore, and the disk was full as the coordinator started. None of the job's 11 files came back, though larger jobs that the store did not know were there to erase.

**Cause.** A restore moves the reserve aside with the old store, and SQLite needs room even to be read. The coordinator then asked its ledger what to spare, and that was still blank. An etcd that cannot start takes the same path.

**Fix.** A restore gives a SQLite store its reserve, and leaves the ids of its jobs in `restored-jobs` in each coordinator's folder. Those are spared until the coordinator has read the store, and then the file goes. To erase nothing until the store can be read would have kept a full disk full. An etcd store that is put back by hand on a full disk has no such file, and is not covered.

**Test.** `test_a_restored_store_that_lacks_room_to_be_read_loses_none_of_its_jobs_from_the_trash` in `tests/launch/test_backups.py`.

**Cost.** A restore takes up to 16 MiB more, if the disk can spare it, and writes one more file.
