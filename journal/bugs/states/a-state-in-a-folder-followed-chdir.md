# A state in a folder followed chdir

**Found by** an independent test of the clients, the core and the design, by a model.

**How it showed.** After `os.chdir`, `State.of("state")` and an `Estimator` read another folder, and gave <Z0> = -1 for 1. A `Backend` did too.

**Cause.** The relative path was read anew for each job.

**Fix.** The path is made absolute, and the arrays' checksums are noted when the state is named. They are compared before and after each use.

**Test.** "stays the one that was named" in `tests/frontend/test_state.py`.

**Cost.** None that we know of.
