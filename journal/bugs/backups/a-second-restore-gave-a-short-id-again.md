# A second restore gave a short id again

**Found** by an independent test of the operator's tools, by a model. A backup was restored, and r100002 was run and deleted. The store was lost, the same backup was restored, and another job became r100002.

**Cause.** The restore asked only the backup and the replaced store for the last number.

**Fixed.** It also reads `last-job`, which lies on another disk. That file is written once for each start, so 100,000 numbers are still skipped. This costs nothing. If that file is lost too, only full ids tell the two jobs apart.

**Test:** `test_a_second_restore_skips_the_numbers_of_the_first_though_its_store_is_lost` in `tests/launch/test_backups.py`.
