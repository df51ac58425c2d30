# A report showed the larger cap's mean in the smaller cap's column

**This is fixed.**

**How it showed.** For two runs of the same shots at caps 1 and 4, `bondchain report A B` had 0.362 under "cap 1", where that run gave 1.0, and nothing under "cap 4". `bondchain result A B` ended in a traceback.

**Found by.** An independent test of the clients and connectors.

**Cause.** The row of a value with a standard error had one cell, the top rung's, while the heading had one for each rung.

**Fix.** Each rung has its cell, with its own standard error.

**Test.** `test_the_means_of_two_caps_each_have_their_own_column` in `tests/results/test_tables.py`.

**Cost.** None.
