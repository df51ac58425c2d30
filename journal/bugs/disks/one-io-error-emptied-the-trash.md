# One I/O error emptied the trash

**Found by** the project's own records, and then shown on the real programs.

**How it showed.** `fallocate` gave `EIO` for half a second as a restored store started. The whole trash went, with the job that the restore was to bring back.

**Cause.** The reserve took any error for want of room, and the trash gave way until the symptom ended.

**Fix.** Any other error than `ENOSPC` and `EDQUOT` leaves the store's room as it was last known, and erases nothing.

**Test.** `tests/runtime/test_disk_room.py`.

**Cost.** None.
