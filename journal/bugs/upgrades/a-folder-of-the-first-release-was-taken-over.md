# `cluster up` took over a folder of 0.1 unasked

**How it showed.** Its begun runs could not go on, and 0.1 could no longer open the store.

**Found by.** The outside review of b0c0a14.

**Cause.** Only `run --dir` looked whether the folder was of 0.1.

**Fix.** The check is where a folder is claimed, so it holds for `cluster up` and `slurm up` too. As on fixed machines, the operator asks for the upgrade by running `bondchain keys`.

**Test.** `test_a_folder_of_the_first_release_is_left_as_it_was_until_it_gets_new_keys`.

**Cost.** One more command in an upgrade from 0.1.

## Since 0.3

Such a folder is taken over again, on purpose. Its runs are no longer stranded by that: they [go on under new arithmetic](../../saving/new-arithmetic.md), or give their checkpoint as a state.
