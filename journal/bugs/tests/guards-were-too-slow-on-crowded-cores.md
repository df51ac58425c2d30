# Guards without a quorum did not hear each other on crowded cores

**How it showed.** `test_five_members_with_two_laggards_and_two_bad_disks` failed once, on cores that had over ten times their load. After 90 s, four guards still waited for a fifth, which had heard all of them.

**Found by.** That test.

**Cause.** Most likely its answers came too late. For each answer a guard read its log's file of 64 MB three times, though nearly all of it is spare room. That took 0.2 s, five guards ask each other several times a second, and an answer may take 5 s.
One of the three readings came with [the fix for stores that have diverged](../store/a-backup-that-ran-overwrote-the-newer-store.md). The failure was not reproduced.

**Fix.** Only the first 4 MB are read, unless the frames go on beyond them.

**Test.** `test_nor_is_it_read_at_all` in `tests/runtime/store/etcd/test_log.py`.

**Cost.** Of a long log, those 4 MB are read twice.
