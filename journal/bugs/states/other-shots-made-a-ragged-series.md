# Other shots made a ragged series

**Found by** an independent test of the clients, the core and the design, by a model.

**How it showed.** A series with 10 samples at each point went on with 20, and `series.samples` raised `ValueError`.

**Cause.** The number of shots was always free to change.

**Fix.** The shape of every column is compared before the run.

**Test.** "its number of shots" in `tests/results/test_following.py`.

**Cost.** None that we know of.
