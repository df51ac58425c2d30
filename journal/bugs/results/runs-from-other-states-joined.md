# A result did not say which state it started from, or that it had noise

**How it showed.** The report of a cluster's run gave a command without `--start-state` and `--noise`. `report A B` and `result r1 r2`
showed runs from different states as one ladder, and `--save-state` could take the other run's state.

**Found by.** The outside review of b0c0a14.

**Cause.** Only the client that ran a job knew of both.

**Fix.** The request in a result has the digest of the start state, and the program's header says that it holds a noise model. Lists, and
two runs at one cap, are no ladder.

**Test.** `tests/report/test_origins.py`.

**Cost.** Two more fields in a result. The command has placeholders for the two paths, which the cluster never sees.
