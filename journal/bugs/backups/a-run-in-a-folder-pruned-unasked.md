# A run in a folder pruned unasked

**Fixed.** Found by an independent test of the operator's tools, by a model. Under a backup, `run --dir` added a cap, and erased the state that the other store had kept.

**Cause.** It pruned all leftovers of its job, as no leader stays for a day in such a folder.

**Fix.** It erases only those that the leader would after that day.

**Test.** `tests/cli/test_restored_folders.py`.

**Cost.** Other leftovers stay in the folder until `store prune`.
