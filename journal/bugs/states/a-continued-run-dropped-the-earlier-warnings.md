# A continued run dropped the earlier warnings

**Found by.** An independent test of the clients and connectors, by a model.

**How it showed.** A joined series had overlaps with wrong phases, without the first stage's warning of that. The warning of a single trajectory was lost too.

**The cause.** Only the earlier series was passed on.

**The fix.** A job has a `Past`, which a cluster stores with it. Its result repeats each kind of earlier warning once. A job that an earlier release stored has none, nor has one over HTTP that sends none.

**The test.** `tests/results/test_past.py`.
