# A Clifford on one or two qubits crashed the reader

**This is fixed.**

**How it showed.** `circuit.append(random_clifford(2), [0, 1])` ended in an `AttributeError`. Uploaded as QPY, it got HTTP 500 until the client gave up. On three qubits it ran.

**Found by.** An independent test of the clients and connectors.

**Cause.** An operation with a matrix on at most two qubits was asked for its `params`, and a `Clifford` has none.

**Fix.** A small Clifford is read by its gates, as a wider one is. That gives Qiskit's matrix with its phase, and the same bits on every processor.

**Test.** `test_a_clifford_has_the_matrix_that_qiskit_gives_it` in `tests/circuit/readers/gates/test_definitions.py`.

**Cost.** None.
