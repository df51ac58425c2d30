# A cancelled repair kept its leave to change the arithmetic

**How it showed.** A plain job's repair was given `--new-arithmetic`, and cancelled. Submitting the job again replaced its result unasked.

**Found by.** The project's own records.

**Cause.** Only a job with several members forgot that word.

**Fix.** A plain job that has been done forgets it too, and where it was to move, whenever a repair or an extension ends unfinished.

**Test.** `test_a_cancelled_repair_forgets_that_it_might_move_to_new_arithmetic` in `tests/simulation/test_changed_jobs.py`.

**Cost.** Nothing.

**One run in nine.** The script that showed it passed eight times and failed once. Its repair takes about as long as its two commands, and may have saved its new reading before it is cancelled.
That replaces the result by the owner's leave, and the script does not notice, since both arithmetics give the same value. Cancelled at 30% and 90% of the gates, the job kept its result and asked again.
Cancelled at 99% and 100%, its history had `without_state` in place of `taken_back`, and its result had the new arithmetic before anything was submitted again.
