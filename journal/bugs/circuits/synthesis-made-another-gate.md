# A state or a wide unitary ran as another gate

**How it showed.** `initialize` of a ground state of 5 spins had fidelity 0.02. 17 of 92 states and 9 of 34 Trotter steps were wrong, with no warning.

**Found by.** The outside review of b0c0a14.

**Cause.** We ran Qiskit's definitions unchecked. They come from a numerical synthesis that fails on tiny entries. `control()` builds on the same synthesis.

**Fix.** `readers/gates/synthesis.py` has our own: the Shannon decomposition for a unitary, held against its matrix on a generic state, and successive SVDs for
a state. A `StatePreparation` or an `Isometry` fixes only some columns, so Qiskit's synthesis is kept where it proves right on those. A controlled
gate is built again from its base gate if that holds any such gate. At first the bits of a wide synthesis changed with the number of BLAS threads,
so a circuit is now read with one.

**Test.** `tests/circuit/readers/gates/test_definitions.py`; the fuzz targets `states` and `unitaries`.

**Cost.** Such circuits have other programs, and so other digests. `Isometry.inverse()` and `UCGate.inverse()` are refused even where they were right: Qiskit
keeps no matrix in them. So is a controlled block that the user bound after adding the control, if Qiskit's synthesis in it is wrong.

**Out of reach.** What Qiskit has changed before we see it: a circuit that was decomposed, transpiled or exported as OpenQASM, `power()` without
`annotated=True`, and the matrices within 1e-5 of each other that `UCGate` merges.

**Tried since.** 246 prepared states of up to 9 qubits: sparse, graded down to 1e-17, nearly uniform and nearly a basis state, a third of them from QPY. All were right to 1e-9, with their phases.
