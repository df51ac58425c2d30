# Following a partial result skipped steps

**Found by** an independent test of the clients, the core and the design, by a model.

**How it showed.** 65 of 400 points and three more steps made one series of 68, off by 0.63.

**Cause.** The partial result named its run's final state, and only ladders had their digests checked.

**Fix.** A partial result has no end, and so no state. Over HTTP, the series must end with the last values of the state's run.

**Test.** "a partial result" in `tests/service/test_named_states.py`; `tests/frontend/test_stages.py`.

**Cost.** None that we know of.
