# One point of a file was no ordinary run

**Found by** a reading of the code and a test of the clients, by a model.

**How it showed.** It was refused with `keep_state`, `save_state` or `on_series`. With `after`, so was one point of any circuit.

**Cause.** A sweep was made first, and a file could be bound only in a sweep.

**Fix.** The confined compiler binds one point itself. A folder that holds such a point as a sweep is still resumed.

**Test.** The two tests of "a single point" in `tests/frontend/test_going_on.py`.

**Cost.** None that we know of.
