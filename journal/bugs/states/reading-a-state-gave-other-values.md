# Reading a state gave values that were not its own

**How it showed.** `State.read` of a truncated state was 6.1e-3 off its own `to_arrays()`. Release 0.3 had 1e-15.

**Found by.** A test of the clients and connectors, by a model.

**Cause.** Local readings had become the default of every run, and reading a state is a run.

**Fix.** It traverses, unless it is given `exact_readout=False`.

**Test.** `test_a_truncated_state_is_read_as_its_own_arrays_have_it`, in `tests/frontend/test_state.py`.

**Cost.** A traversal, which can use only a few machines.
