# One member's damaged snapshot kept all from starting

**How it showed.** All coordinators lost power, and one came back with a flipped bit in etcd's file `*.snap`. No member ever started.
Two said that the third `has the longest log of those stopped, and starts`. That one said `no voter has a disk that etcd can run on`.

**Found by.** Not recorded.

**Cause.** A member that has joined has no entries from before its snapshot, so only the snapshot says who votes. The guard passed over a damaged one,
and reported a log of full length with no voters. Whoever took that for the longest log waited for ever.

**Fix.** A log whose entries do not follow on from its snapshot is damaged (`runtime/store/etcd/log.py`). The others start, and that member takes a fresh copy.

**Test.** "whose snapshot is damaged" in `tests/runtime/store/etcd/test_database.py`.

**Cost.** None.
