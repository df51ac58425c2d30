# A plain copy overtook a newer backup, and replaced it

**Found** by an independent test of the operator's tools, by a model. After two jobs under the copy, the nightly backup overwrote the only record of r2.

**Cause.** The signs were guesses from numbers that a copy counts through again, and a missing job passed for deleted.

**Fix.** The store's count of commits must have passed through the earlier backup's, in the same term. Deletions, pruning and upgrades do not disturb that. A backup from before 0.2 has no count, so there a missing job counts as forgotten if this host still has its readings.

**Test.** `test_nor_does_a_copy_that_has_overtaken_it_in_all_numbers`, and the next, in `tests/launch/test_backups.py`.

**Cost.** A copy that lacks any commit needs a new file. A backup from before 0.2 can still be replaced by a copy that has overtaken it, if only other hosts have the forgotten job's readings.
