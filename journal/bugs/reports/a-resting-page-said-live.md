# A resting page said that it was live

**How it showed.** After a pause of 6 s in the coordinator, a page said "Live, 25%" for 21 s. A finished run's page said "Live" with the cluster down.

**Found by.** An independent test in a browser, by a model.

**Cause.** "Live" told of the last call, however long the page had rested since.

**Fix.** It goes by the time since the page asked for what it shows, and ends after 5 s. The page backs off only after two slow answers in a row.

**Test.** `test_a_page_is_live_only_while_what_it_shows_is_new` in `tests/service/test_run_page.py`.

**Cost.** A finished run's page asks every 2 s, where it asked every 15.
