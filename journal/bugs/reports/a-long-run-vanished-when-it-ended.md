# A long run vanished from the queue when it ended

**This is fixed.**

**How it showed.** If 15 later runs had ended before it, it was in neither of the dashboard's lists.

**Found by.** An independent test of the dashboard and the reports in a browser, by a model.

**Cause.** `GET /runs` chose the ended runs by their ids, and the page ordered them so.

**Fix.** Both go by when each ended. The answer is still in the order of the ids.

**Test.** `test_a_long_run_heads_the_ended_runs_once_it_ends` and `test_the_list_holds_the_runs_that_have_ended_last_in_the_order_of_their_ids`.

**Cost.** The call looks at all of the caller's jobs, though without the leader's lock.
