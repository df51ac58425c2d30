# A compaction took etcd past its quota

**How it showed.** `test_a_full_store_can_be_led_and_emptied` failed now and then: etcd itself refused a commit, with "database space exceeded", before the store had called itself full. Nothing was lost.

**Found by.** That test, in CI.

**Cause.** The gauge takes the file to grow only with commits. But each commit rewrites the key `stamp`, so old revisions lie between all the values, and a compaction copies every page that was written since the last one.
In three of four fillings of the test's quota of 32 MiB, the file leapt by 6 to 12 MiB at once. The margin is 8 MiB. The real quota of 10 GiB has a margin of 2.5 GiB, and we have not seen this there.
The gauge also went by one member, which may lag behind the others.

**Fix.** The leader compacts after each 1/32 of the quota that it has committed, so that no compaction has much to copy. From the first such share on it measures every member (`Gauge` in `runtime/store/etcd/room.py`).
In twelve fillings the largest file was then 24.9 MiB, where it had been 30.1. The test is unchanged.

**What failed.** The test's first failure was [put down to one member's smaller file](one-member-spoke-for-a-full-store.md), without being reproduced. That fix was not enough.

**Tests.** `test_a_late_compaction_leaves_a_full_store_below_its_quota`, in which the file reached 46 MiB, and `test_a_member_that_lags_does_not_hide_that_the_others_are_full`, both in `tests/runtime/store/etcd/test_store.py`.

**Cost.** For every 320 MiB of commits, one more request to each member, which can hold up a commit for 3 s if a member hangs. Once a leader has committed that much, it asks each member for its size every second, and waits up to a second for one that hangs.
