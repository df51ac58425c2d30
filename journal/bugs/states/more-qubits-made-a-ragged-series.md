# More qubits made a ragged series

**Found by** an independent test of the clients, the core and the design, by a model.

**How it showed.** `after=` with `state.add_qubits(2)` gave a series with 8 of 10 observables, whose bonds could not be read.

**Cause.** Any state that named no run was accepted, and requests were compared, not what they read.

**Fix.** Columns are compared. A state that names no run, as none of 0.2 does, must have the result's bonds and losses, and read as it does.

**Test.** "from the state that it ended in" in `tests/results/test_following.py`.

**Cost.** Such a state is read once more.
