# One member's room passed for that of the whole store

**How it showed.** `test_a_full_store_can_be_led_and_emptied` failed once, on crowded cores. A full store had been emptied and said that it had room. But the next commit was refused, as two members were over their quota. Nothing was lost.

**Found by.** That test.

**Cause.** By the members' logs, one had shrunk its file and the other two had not yet. The room was measured on whichever member answered, but any that is over its quota stops all. The failure was not reproduced. The test failed again later, and [a compaction](a-compaction-overran-the-quota.md) may have caused both failures.

**Fix.** A store that was full has room again only once every member that answers has (`Gauge` in `runtime/store/etcd/room.py`).

**Test.** `test_a_full_store_stays_so_until_every_member_has_shrunk_its_file` in `tests/runtime/store/etcd/test_store.py`.

**Cost.** It stays full until the slowest member has tidied, and meanwhile each measurement may wait a second for each member that hangs.
