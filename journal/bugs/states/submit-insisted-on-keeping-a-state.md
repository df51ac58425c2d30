# Submit insisted on keeping a state

**Found by** an independent test of the clients, the core and the design, by a model.

**How it showed.** `submit --after` refused a dynamic step with 20 shots, as it had no one state to save.

**Cause.** `--after` forced `keep_state`, and only the compiler knows whether there is one state.

**Fix.** By default it is kept if there is one, which a submission says with null. There is also `--no-keep-state`.

**Test.** "many trajectories" in `tests/service/test_named_states.py`; "kept by default" in `tests/frontend/test_going_on.py`.

**Cost.** None that we know of.
