# Several starts used up the readings

**Fixed.** Found by an independent test of the clients and connectors, by a model. With a list of `start_bits`, `amplitudes=map(...)` gave no member any amplitude.

**Cause.** The options were gone through once for a first job, and again for each start.

**Fix.** Iterators become lists first.

**Test.** `test_each_start_gets_the_readings_that_an_iterator_names` in `tests/frontend/test_nothing_is_dropped.py`.

**Cost.** None.
