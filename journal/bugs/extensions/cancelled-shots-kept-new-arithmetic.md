# A cancelled extension of shots left its job in the new arithmetic

**How it showed.** Shots of release 0.3 were given more, with `--new-arithmetic`, and that was cancelled. The result then named two arithmetics and a change between them, though it had only its old shots. The next extension mixed the two unasked.

**Found by.** A test of the change that let [a cancelled repair](a-cancelled-repair-kept-new-arithmetic.md) forget that word.

**Cause.** Going back cleared where the job was to move. But its run had moved already, and unlike a chain it has no fork to turn back to.

**Fix.** If all the shots that a run goes back to were saved before its last change of arithmetic, that change is undone. Batches that the extension has saved are never wanted again, since further shots get new numbers.

**Test.** `test_shots_are_bound_to_their_own_arithmetic_again_if_their_extension_adds_nothing` in `tests/simulation/test_changed_jobs.py`.

**Cost.** The ledger knows those batches only by their members. If one was lost and made again after the change, the change is undone all the same, and only the fingerprints of its shots tell of it.
