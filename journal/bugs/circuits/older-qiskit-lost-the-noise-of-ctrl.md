# With Qiskit 2.1, `ctrl @ x` got no noise

**How it showed.** Under an error that flips both qubits after `cx`, the bits were 0,0.

**Found by.** A model's reading of the code against its dependencies, and of public bug reports against other simulators.

**Cause.** We asked `control(annotated=True)` for the standard gate, and Qiskit 2.1 never gives one.

**Fix.** `gates/modifiers.py` has its own table of controlled gates.

**Test.** `test_controls_make_the_same_standard_gates_with_an_older_qiskit`, in `tests/circuit/readers/gates/test_modifiers.py`.

**Cost.** None.
