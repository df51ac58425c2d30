# The report of a failed run gave no reason, and called its values final

**This is fixed.**

**How it showed.** It said "The run is not finished", and had partial numbers under "Final values". A stopped folder with a failed run gave no report.

**Found by.** An independent test of the dashboard and the reports in a browser, by a model.

**Cause.** A result did not know how its run stood. The page went by the state's digest, which the first members of a list and the first shots have too.

**Fix.** Whoever fetches a result notes the state and the reason in `origin.unfinished`. The page begins with that, and its headings and captions say after how many gates the values were read.

**Test.** `test_the_report_of_a_failed_run_says_why_and_calls_no_value_final` and `test_a_list_that_lacks_members_is_not_taken_for_finished`.

**Cost.** None.
