# Uncounted inodes passed for a shortage

**Found by** a model's review of the design.

**How it showed.** With a `statvfs` that gives -1 free inodes, as CephFS does, a deleted job left both trashes within 5 s.

**Cause.** The count was compared with what is ample, whatever it was. An upload's share and etcd's headroom read the bytes likewise.

**Fix.** One function reads the counts (`runtime/disk_room.py`). One that is negative, above its total, or 0 on a disk that takes a file, is unknown, and nothing is erased or refused for it.

**Test.** `tests/runtime/test_disk_room.py`.

**Cost.** A trial write of 64 KiB at each look, on a disk that says that it has no block left.
