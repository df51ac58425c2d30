# A shot got the series' samples of another

**Fixed.** Found by an independent test of the clients and connectors, by a model. With `sample_series`, 15 of 16 shots of a dynamic circuit differed from the reference, and the result depended on the nodes.

**Cause.** Shots share one reader, which was told of a shot's random numbers only before the last point.

**Fix.** It is told before the first.

**Test.** `test_each_shot_has_its_own_samples_at_every_point` in `tests/frontend/test_nothing_is_dropped.py`.

**Cost.** Such samples change for a seed.
