# Strays, leftovers and given-up files were not repaired

**Found by.** A model that went through our own records for admitted losses, and then showed it on real processes.

**How it showed.** Under a backup, two disks died six grace periods apart. With the restore undone, the newer store's kept state was lost (P7, P8, P73a).

**Cause.** Repairs went by the holders that the ledger names, and it names none for these files.

**Fix.** `leader/safekeeping.py` counts their copies in the listings, and makes a second once one has lacked for the grace period. It copies nothing that is being erased or that only a guest lists, and nothing onto a disk that is short of room. See [the design](../../saving/last-copies.md).

**Test.** `test_files_whose_holders_the_ledger_does_not_name_are_repaired_too`, the test after it, and the generated `test_every_file_outlives_one_disk_after_another_…`, in `tests/simulation/files/test_last_copies.py`.

**Cost.** A leftover or stray that had one copy, as the shards of a broken-off checkpoint may, now takes twice the room until it is erased.
