# A Pauli rotation about the identity lost its phase

**How it showed.** Under a control, a Hadamard test gave X = 1 for 0.765.

**Found by.** A model's reading of the code against its dependencies, and of public bug reports against other simulators.

**Cause.** Qiskit's definition of that gate is empty, and we looked for a matrix only in `__array__`.

**Fix.** That rotation is a phase, also inside a controlled block. A user's gate on up to 10 qubits is held against its matrix, from either method, and the matrix wins. Taking every `to_matrix` would have been wrong: that of `PauliEvolutionGate` is not its product formula.

**Test.** `test_a_pauli_rotation_about_the_identity_keeps_its_phase`, in `tests/circuit/readers/gates/test_definitions.py`.

**Cost.** One state vector for each user's gate that has both a matrix and a definition.
