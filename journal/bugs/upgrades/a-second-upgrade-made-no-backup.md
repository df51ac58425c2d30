# A second upgrade made no backup

**Found by** a model's test of the operator's tools.

**How it showed.** After switching back to 0.3 and working on, the next upgrade logged the first one's backup as its own. Switching back again forgot every job since.

**Cause.** The file was named after the conversion's changes, which for most stores are only the version.

**Fix.** It is named after all the store's keys and values.

**Test.** `test_a_store_that_was_switched_back_and_used_gets_a_backup_of_its_own` in `tests/release/test_migration.py`.

**Cost.** The store is read once more at an upgrade.
