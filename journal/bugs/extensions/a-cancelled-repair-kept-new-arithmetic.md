# A cancelled repair kept its leave to change the arithmetic

**How it showed.** A plain job's repair was given `--new-arithmetic`, and cancelled. Submitting the job again replaced its result unasked.

**Found by.** The project's own records.

**Cause.** Only a job with several members forgot that word.

**Fix.** A plain job that has been done forgets it too, and where it was to move, whenever a repair or an extension ends unfinished.

**Test.** `test_a_cancelled_repair_forgets_that_it_might_move_to_new_arithmetic` in `tests/simulation/test_changed_jobs.py`.

**Cost.** Nothing.

**In doubt.** The script that showed it passed eight times and failed once, on a crowded host, with no history kept. Its repair takes about as long as its two commands. So the repair had probably saved its new reading
before it was cancelled, which replaces the result by the owner's leave. The script would not notice that, since both arithmetics give the same value. Six tries with pauses did not meet that moment again.
