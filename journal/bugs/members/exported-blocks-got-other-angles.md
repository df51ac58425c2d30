# An exported block was called with other angles than its definition expects

**This is fixed.**

**How it showed.** A `QAOAAnsatz` was exported as OpenQASM 3 and swept. It gave ⟨Z⟩ = -0.360 for 0.325, with no warning. An evolution and its inverse gave 0.36 for 1.
So it went with any block whose angle is a formula, also of a loop's index. As QPY, as an object, or bound before the export, they were right.

**Found by.** An independent test of the clients and connectors.

**Cause.** Qiskit's exporter takes the free parameters of a block's definition, sorted by name, as its arguments. But it calls the block with the block's own angles.
So a formula is applied twice, or the arguments change places. We ran the file as it is written, and so does Qiskit's importer.

**Fix.** `readers/qasm3/arguments.py`. A definition is the exporter's if it has a qubit `_gate_q_0`. Unless it is that of a standard gate, the arguments that its body uses are the circuit's parameters.
A call that has any of them must give just those, in that order, or is refused. Names are compared but for the numbers that the exporter adds, which differ from scope to scope.
Those that are then alike must be given in the order of their declaration. Ranking them by their numbers failed for `t`, `t_0` and `t_1`.
Binding by name would run the original circuit, but a file would then no longer mean what the specification says.

**Test.** `tests/circuit/readers/test_arguments.py`.

**Cost.** Such a circuit must be saved as QPY, or decomposed first. A call that is added to an export by hand is refused too, if it has a formula of the definition's own names.
An export in which somebody has renamed the definitions' qubits is run as it is written. An older exporter's arguments, `_gate_p_0` and so on, are checked only if the file has an input of that name.
A few files are refused in which two of the exporter's mistakes cancel, as under an open control.
