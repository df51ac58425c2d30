# The advice on etcd's versions was outdated

**Fixed.** Found by a model, by holding the code against public reports.

**How it showed.** etcd 3.4.42 and 3.5.28 got no warning.

**Cause.** 3.5.35 has since added a sync of the folder after a received snapshot, and 3.5.37 one after defragmenting. We use both paths, and 3.4 has ended without the second fix.

**Fix.** Status advises 3.5.37 for all before it. No loss was reproduced, and no release of 3.5 was at hand to run.

**Test.** `test_others_run_with_a_warning_until_their_last_known_bug_is_fixed`.
