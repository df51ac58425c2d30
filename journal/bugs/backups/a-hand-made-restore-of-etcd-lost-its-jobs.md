# An etcd that was put back by hand on a full disk lost its jobs from the trash

**Found by** a reading of the code.

**How it showed.** The trash made room for etcd with its oldest entries, also those of jobs that the store had.

**Cause.** Until etcd had a quorum, only [the note of `store restore`](a-restored-store-on-a-full-disk-erased-its-job.md) said what it has.

**Fix.** A coordinator that has never read its store searches the store's files for the keys of runs and tombstones (`runtime/store/raw_keys.py`). That needs no room. To erase nothing would keep a full disk full, and to parse the database would miss the log. A member whose folder is blank still knows nothing.

**Test.** `tests/runtime/store/etcd/test_raw_keys.py`, with the files of a real etcd. No whole cluster was put back on a full disk.

**Cost.** One read of those files, and only when the store lacks room at a start.
