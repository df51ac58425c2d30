# Guards without a quorum did not hear each other on crowded cores

**How it showed.** `test_five_members_with_two_laggards_and_two_bad_disks` failed now and then, on cores that had many times their load. After 90 s, four guards still waited for a fifth, which had heard all of them.

**Found by.** That test.

**Cause.** Its answers came too late. For each answer a guard read its log's file of 64 MB three times, though most of it is spare room. Five guards ask each other several times a second, and an answer may take 5 s.
A reading went on after its caller had given up, so slow ones piled up. One of the three readings came with [the fix for stores that have diverged](../store/a-backup-that-ran-overwrote-the-newer-store.md).

**What failed.** At first we spared only logs of under 4 MB, without having reproduced the failure. But the silent guard's log has 16 MB, and the test failed again.

**Fix.** A log is read in pieces of 4 MB, as far as its frames go, and only its first piece for the member's id. Those who ask a guard during one reading share the next, which begins after they have asked.

With the test held to a quarter of one core, the guards stayed deaf in two runs of four without this, and in none of four with it. The test is unchanged, and is still too much for so little:
in one run the store was serving, but its last two members had not joined within the 90 s.

**Tests.** `test_the_spare_room_of_a_log_is_not_read_at_all` and `test_the_spare_room_of_a_long_log_is_not_read` in `tests/runtime/store/etcd/test_log.py`, and `test_those_who_ask_during_a_reading_of_the_disk_share_the_next` in `test_member.py`.

**Cost.** An answer may wait for a reading that is under way.
