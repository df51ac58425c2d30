# Machines erased what their neighbours could not take back

**Found by** an independent test of the trash's fixes, on the real programs.

**How it showed.** Six workers shared a full quota. After a restore and one submission, two of four kept states were on no disk, while jobs that the store did not know stayed in the trash.

**Cause.** Taking back makes folders, which needs room. When it fails, the file keeper hides its trash for 30 s, so as to hold nothing up. The leader then let everybody erase, and only the process that had failed knew what to spare.

**Fix.** Where no folder can be made, the folders of the trash are moved whole. If taking back fails all the same, the keeper says that it hides its trash, and the leader names those jobs in all orders, for every process to spare. To stop all erasing instead would let one read-only disk keep all others full. Orders name at most 1,000 such jobs.

**Test.** `test_taking_back_needs_no_room` in `tests/runtime/test_trash.py`, and `test_all_are_told_to_spare_what_one_disk_cannot_take_back` in `tests/simulation/files/test_trash.py`.

**Cost.** One more field in orders, and one in inventories.
