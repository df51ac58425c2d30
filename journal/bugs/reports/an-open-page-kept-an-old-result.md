# An open page kept the values of a smaller cap

**How it showed.** A finished ladder was extended from cap 16 to 64. Its open page said "Live", "done" and "cap 64" beside cap 16's value, warnings and history.

**Found by.** An independent test in a browser, by a model.

**Cause.** The page took a result for something that never changes, and asked for no events once a run had ended. It also joined the frames of different rungs into one map.

**Fix.** Events are always asked for. The values are dropped whenever the job's state, end or cap changes, and the frames whenever its rung does. The column of values names its cap. Where values cannot be had, as at a follower, the card says why.

**Test.** `test_the_open_page_of_a_ladder_follows_its_extension_at_any_of_three_coordinators` in `tests/service/test_run_page.py`.

**Cost.** One more call at each refresh of a finished run. It reads the store only if there is news.
