# One flipped bit in etcd's log kept its member out for two minutes

**How it showed.** After a coordinator's disk was damaged, its member of the store said nothing for 108 s, where it usually joins in 3 s. Nothing was lost, and the other two served.

**Found by.** The fault campaign, profile `unitary`, seed 41, which passed with 3 s to spare.

**Cause.** Most likely a bit in the length of a frame. The frame then takes in the rest of the file, 64 MB of zeros, which our reader decoded two bytes at a time. With that bit flipped by hand, reading a disk took 56 s for 0.2 s.
The campaign's own log was erased as the member joined.

**Fix.** No field of a protocol buffer has the number 0, so the first such is taken for damage.

**Test.** `test_the_spare_room_of_a_log_is_not_read_as_a_message` in `tests/runtime/store/etcd/test_log.py`.

**Cost.** None.
