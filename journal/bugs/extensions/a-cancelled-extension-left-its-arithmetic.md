# A cancelled extension left its new arithmetic behind

**How it showed.** A finished ladder of 0.2 was extended with `--new-arithmetic`, and that was cancelled. After a wrong `machine gone` it dropped its sound readings and got other bits, although its state was put back.

**Found by.** An independent test of all that can take a result away, by a model.

**Cause.** The job stayed bound to the new arithmetic, so the reopened rung moved to it unasked.

**Fix.** Whenever a job finishes or goes back, a move in which its result has no share is undone. The migration does the same for stored jobs. Noting the earlier arithmetic in the finished form would have missed an extension that is accepted, or that the old rungs meet.

**Tests.** `test_the_new_arithmetic_of_a_cancelled_extension_goes_with_it` in `tests/simulation/files/test_finished_results.py`.

**Cost.** Extending again takes `--new-arithmetic` again.
