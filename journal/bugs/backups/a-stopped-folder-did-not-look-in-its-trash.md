# A stopped folder did not look in its trash

**Fixed** before any release had it. Found by [a test from outside](../../testing/breaking-the-trash.md).

**How it showed.** After `store restore --dir` had undone a deletion, `result --dir` said that there was no sound copy, and advised putting the machines' folders back. The result looked lost.

**Cause.** Only a running machine takes files back from its trash, and a stopped folder is read without one.

**Fix.** The reader also tries the trash. A file's name is the digest of its bytes, so no other file can pass for it. `verify` still calls such files missing until the cluster has started.

**Test.** `test_a_backup_from_before_a_deletion_gives_the_result_and_the_state_from_the_trash` in `tests/cli/test_store.py`.

**Cost.** None, unless a file is missing.
