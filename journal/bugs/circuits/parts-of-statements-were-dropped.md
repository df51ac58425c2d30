# The OpenQASM 3 parser dropped parts of statements

**How it showed.** `c[0] ^= measure q[0];` ran as `c[0] = measure q[0];`. `x q[::2];`, which a user of Python writes for every second qubit, flipped them all.

**Found by.** Not recorded.

**Cause.** The reference parser's grammar takes both, and its tree has no place for the operator or the second colon.

**Fix.** `readers/qasm3/syntax.py` refuses both while it builds the tree, with the line and the fix.

**Test.** `test_refusals` in `tests/circuit/readers/test_qasm3.py`.

**Cost.** None.

**Refused, though offered.** Only the reader of plain files knew Braket's names, and standard gates that had no include. So one modifier, reset or `input`
made such a file fail with "gate 'cnot' is not defined". Both readers now know the same gates on one and two qubits:
`test_a_file_that_is_not_plain_knows_the_same_gates_as_a_plain_one`.
Likewise a dynamic or noisy OpenQASM 2 export with delays of several lengths was refused, as Qiskit names each anew:
`test_a_dynamic_circuit_may_be_exported_with_delays_of_several_lengths`.
