# Smaller caps got the largest cap's past

**Found by** an independent test of the clients, the core and the design, by a model.

**How it showed.** In a continued ladder, cap 2 seemed exact where it had been off by 0.22.

**Cause.** Each rung was given the same earlier series.

**Fix.** A smaller cap has only its new points. Its own past would have jumped where it takes over the largest cap's state.

**Test.** "only its own points" in `tests/results/test_joining.py`. An older test in `tests/frontend/test_going_on.py` asserted the shared past by its length, and now asserts the new lengths.

**Cost.** The rungs' series of a continued ladder differ in length.
