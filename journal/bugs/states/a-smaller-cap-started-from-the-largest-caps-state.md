# A smaller cap started from the largest cap's state

**Found by** an independent test of the clients, the core and the design, by a model.

**How it showed.** A job with no gates from `result.ladder[0]` read 0.22 away from that result.

**Cause.** Every rung named the job's final state, and had no `rungs`, so its digest was not checked.

**Fix.** Only the largest names it, and the digest is always checked.

**Test.** "a smaller cap" in `tests/service/test_named_states.py`.

**Cost.** None that we know of.
