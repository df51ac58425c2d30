# `verify` ignored the trash

**Found by** a model's test of the operator's tools.

**How it showed.** In a restored, stopped folder it called 6 copies missing that `result` read from the trash.

**Cause.** Each had its own way to find a file.

**Fix.** Both use `trashed_copies`.

**Test.** `test_what_a_newer_store_has_added_outlasts_a_deletion_and_a_prune_under_its_backup` in `tests/cli/test_store.py`.

**Cost.** None.
