# A fan took its sites past a reading

**How it showed.** A series of the Schwinger model ended in `AssertionError: a reading was left out`, if a step began with its electric term.

**Found by.** A test of research jobs, by a model.

**Cause.** The loop of one process applied a fan to two sites before the series had been offered them.

**Fix.** Both are offered first.

**Test.** `tests/readout/test_series_by_each_route.py` draws series with fans, swaps and weaving, and holds them against a state vector by eight routes.

**Cost.** Two calls for each step of a fan.
