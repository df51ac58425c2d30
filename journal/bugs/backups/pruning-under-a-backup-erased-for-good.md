# Pruning under a backup erased for good

**Found by** the project's own records, and then shown on the real programs.

**How it showed.** After `store prune --strays` under a backup, 2 of a newer job's 8 files were left, on a disk with ample room.

**Cause.** Only deleted runs went to the trash.

**Fix.** What an operator prunes goes there too, with the tag of the term. The ledger remembers those tags, and a store takes back all files of its jobs but those that it has pruned itself. [The design](../../saving/what-the-trash-gives-way-for.md) has the options.

**Test.** `test_what_a_newer_store_has_added_outlasts_a_deletion_and_a_prune_under_its_backup` in `tests/cli/test_store.py`, and `tests/runtime/test_trash.py`.

**Cost.** A new key, `ledger/pruners`, and entries that end in `.TAG`, which release 0.4 leaves alone. `df` shows the room of a prune only once it is needed. The audit now allows such entries.
