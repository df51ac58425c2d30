# Deleting under a backup erased added shots

**Found by** a model's test of the operator's tools.

**How it showed.** A job got more shots after a backup, and was deleted under that backup. On a disk with 9% free, 0 of 18 files were left.

**Cause.** The leader assumed that a finished job can have got further only if it is a ladder, and compared batches by their numbers alone.

**Fix.** It judges the leftovers of every job alike, finished or not. Work of another lineage counts as further, if there is a sign of another store.

**Test.** `test_what_a_newer_store_has_added_outlasts_a_deletion_and_a_prune_under_its_backup` in `tests/cli/test_store.py`.

**Cost.** Under a restored backup, a deleted job with such leftovers stays as a stray until a prune.
