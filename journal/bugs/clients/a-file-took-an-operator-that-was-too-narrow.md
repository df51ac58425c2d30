# A file took an operator that was too narrow

**How it showed.** A circuit of 4 qubits was transpiled onto 7, and saved as OpenQASM. With an operator on 4 qubits, `bondchain.run` gave 0.440 for 0.809, and no warning. For the `QuantumCircuit` itself, the same call was refused.

**Who found it.** An independent test of the clients, by a model. Commit 7a6028b3 has it too.

**Cause.** `describe_job` held an operator's width against `num_qubits`, which a path lacks. After that, an observable is only text, and has no width.

**Fix.** A job keeps the width of its narrowest operator, and is refused once a file turns out to have more qubits. A wider operator is still taken, if its letters lie within the file: Qiskit's OpenQASM 3 names the device's qubits, so such a file ends at the last one in use, while `apply_layout` gives the whole device's width. An iterator of observables was also used up by the first of a list's widths, and is now read once.

**Test.** `test_a_file_takes_an_operator_only_if_that_has_all_its_qubits` and the next, in `tests/frontend/test_operators.py`. All 13 cases failed before.

**Cost.** A narrow operator that was meant for a file's first qubits is refused too. A list of files with Qiskit's operators compiles each file a second time, as a compiled list does not say how many qubits each has. That was not timed.

**What is left.** A file of OpenQASM says nothing of a layout. If transpiling has only permuted the qubits, the operator's width fits, and it is read on the file's qubits.
