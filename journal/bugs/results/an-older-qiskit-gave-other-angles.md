# With an older Qiskit, a sweep had other angles

**How it showed.** We allow Qiskit 2.1 and later, and PennyLane's plugin needs 2.3.0. With that one, `rx(x - x * y)` turned the other way in a sweep, and `rx(x - x)` was refused.
Of about 6,000 random formulas that Qiskit itself bound rightly, 245 were wrong and 163 refused with 2.2 and 2.3, 9 were wrong with 2.4 and 2.5, and 914 were refused with 2.1.

**Cause.** There were four, and only the first was ours.

- `formulas.py` follows Qiskit's private record of an expression's steps. Before 2.6 that record may swap operands, or have too few or too many.
- A circuit binds its parameters in turn, and simplifies after each. Before 2.5, `y / x - x` could so become `-2 * x`.
- The same happened as we built the formulas of an OpenQASM 3 file's inputs.
- Before 2.5, Qiskit reads some formulas back from QPY as others: `x / cos(y)` as `cos(y) / x` with 2.3.0.

**Fix.** With a Qiskit before 2.6:

- The record is used only if it makes the same expression again. Otherwise Qiskit binds all values at once, which simplifies nothing.
- A file with inputs is read anew at each point.
- Before 2.5, a QPY file is refused if a formula in it has a step that may be misread, such as a division by a parameter.

Of 12,000 random formulas from QPY, none is wrong now with 2.1.2, 2.3.0, 2.3.1, 2.4.2 or 2.5.2. What such a Qiskit has simplified wrongly while the user built a `QuantumCircuit` is not in the circuit that we get.

**Test.** `tests/circuit/readers/test_older_qiskit.py`, with the Qiskit of `make pennylane`.

**Cost.** None with Qiskit 2.6. With an older one, a formula is built again at each point, a file with inputs travels as one program for each point, and such QPY files are refused though most would be read rightly.
Where the record is false, the formula's functions are Qiskit's, with its last bits and [its zeros](tiny-values-taken-for-zero.md).
