# A list started from the state of an extension

**Found by** an independent test of the clients, the core and the design, by a model.

**How it showed.** A list or a sweep from the same `State` changed by 0.11 once its run was extended. The overlap with such a bra was 1.000 for 0.808.

**Cause.** Only a single circuit's request had the digests of its states.

**Fix.** Every submission names its start state and its bra by their ends.

**Test.** "no kind of job" in `tests/service/test_named_states.py`.

**Cost.** None that we know of.
