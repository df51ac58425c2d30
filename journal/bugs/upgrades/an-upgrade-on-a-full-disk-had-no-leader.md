# An upgrade on a full disk had no leader

**Found by** the project's own records, and then shown on the real programs.

**How it showed.** A store of 0.5 MB could neither delete runs nor give results, where 0.3 did both.

**Cause.** The backup before the conversion found no room, and did not draw on the reserve.

**Fix.** It may use all of the reserve, and the trash gives way to it. A store whose backup is larger than both still waits for room.

**Test.** `test_the_backup_before_an_upgrade_may_use_the_reserve` in `tests/release/test_migration.py`.

**Cost.** None.
