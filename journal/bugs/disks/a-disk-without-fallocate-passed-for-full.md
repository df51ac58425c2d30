# A disk without `fallocate` passed for full

**Found by** a model's review of the design.

**How it showed.** On ext3 with 1.8 of 2 GiB free, every run stayed paused because "the store's disk or quota is full", and the trash was erased within 5 s.

**Cause.** The reserve was opened for appending, for which the C library's stand-in gives `EBADF`. Every error counted as want of room.

**Fix.** The reserve is opened for reading and writing. Where even the library cannot allocate, bytes are written. Only `ENOSPC` and `EDQUOT` are a shortage.

**Test.** `tests/runtime/test_disk_room.py`.

**Cost.** None.
