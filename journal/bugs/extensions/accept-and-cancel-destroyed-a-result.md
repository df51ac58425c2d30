# Accepting and then cancelling destroyed a finished result

**How it showed.** A climb was done by its estimates, and was sent again to go on by the bars. While it waited, `accept` and then `cancel` left it cancelled, without its kept state.

**Found by.** An independent test of the core, by a model.

**Cause.** A job counted as extended only while its ladder differed from the finished one, and `accept` made them equal again.

**Fix.** The job's entry says whether it is being extended, and a job that has been done is never cancelled: see [the rule for finished results](../../saving/finished-results.md). Accepting takes its decision from the stored climb, so it ends a waiting job at once, even one whose arithmetic no machine has.

**Tests.** `test_accepting_ends_a_waiting_extension_at_once_and_cancelling_then_takes_nothing` in `tests/simulation/files/test_finished_results.py`.

**Cost.** The store has version 2.
