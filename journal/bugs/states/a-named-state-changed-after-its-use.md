# A named state changed after its use

**Found by** an independent test of the clients, the core and the design, by a model.

**How it showed.** A job started from `State.of("run:ID")`. After an extension, the same object had bonds of 16 for 3.

**Cause.** Fetching its survey did not fetch the result that fixes the state.

**Fix.** `State.of` fetches that at once. If the run is not done yet, the first use does.

**Test.** "a named state stays" in `tests/service/test_named_states.py`.

**Cost.** `State.of` makes one call to the cluster.
