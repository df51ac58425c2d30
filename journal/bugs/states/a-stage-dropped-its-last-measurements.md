# A stage dropped its last measurements

**Found by** an independent test of the clients, the core and the design, by a model.

**How it showed.** H, a measurement and H gave <Z0> = 1 in two stages, and 0 as one circuit.

**Cause.** A final measurement is only sampled, so the kept state is the one before it.

**Fix.** The end of a run says so, also where a condition or a later write hides the measurement's bit, and following it is refused. `start_state` still takes that state.

**Test.** "at the end of a stage" and "the server knows" in `tests/results/test_following.py`.

**Cost.** A program that measures at the end of each stage must move or drop those measurements.
