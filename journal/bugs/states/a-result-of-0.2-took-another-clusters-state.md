# A result of 0.2 took another cluster's state

**Found by** an independent test of the clients, the core and the design, by a model.

**How it showed.** Its state is `run:r1`. On another cluster that was the short id of another run, and the values were off by 1.2.

**Cause.** No digest was checked for a plain run.

**Fix.** The server compares the digest of the result's end.

**Test.** "another run with its name" in `tests/service/test_named_states.py`.

**Cost.** None that we know of.
