# Enter opened another run than the one that had the focus

**This is fixed.**

**How it showed.** A run ended while another's link had the focus, and the rows moved down by one.

**Found by.** An independent test of the dashboard and the reports in a browser, by a model.

**Cause.** Elements are updated in place, by their position.

**Fix.** After each update the focus goes to the link with the same address, even in the other list, or else to the page.

**Test.** `test_the_focus_stays_on_a_run_whose_row_moves`.

**Cost.** None.
