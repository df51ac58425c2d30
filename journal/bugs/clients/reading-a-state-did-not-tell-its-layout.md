# Reading a state did not tell of its layout

**Fixed.** Suspected by an independent test of the clients, by a model. A transpiled run warned that its qubits had moved. `State.read` on its state gave the same values with no warning.

**Cause.** The warning came from the circuit's layout, and `read` runs an empty circuit.

**Fix.** `read` warns from the state's own label. It does not move the qubits back, because its values must be those of the run's result and of `to_arrays`.

**Test.** `test_reading_a_laid_out_state_tells_where_its_qubits_are` in `tests/frontend/test_seams.py`.

**Cost.** One more warning. A state that an earlier release saved has no layout to tell of.
