# With an older Qiskit, a sweep had other angles

**This is fixed.**

**How it showed.** We allow Qiskit 2.1 and later, and PennyLane's plugin needs 2.3.0. With that one, `rx(x - x * y)` turned the other way in a sweep, and `rx(x - x)` was refused.
Of about 6,000 random formulas that Qiskit itself bound rightly, 245 were wrong and 163 refused with 2.2 and 2.3, 9 were wrong with 2.4 and 2.5, and 914 were refused with 2.1.

**Found by.** Not recorded.

**Cause.** There were five, and only the first was ours.

- `formulas.py` follows Qiskit's private record of an expression's steps. Before 2.6 that record may swap operands, or have too few or too many.
- A circuit binds its parameters in turn, and simplifies after each. Before 2.5, `y / x - x` could so become `-2 * x`.
- The same happened as we built the formulas of an OpenQASM 3 file's inputs.
- Before 2.5, Qiskit reads some formulas back from QPY as others: `x / cos(y)` as `cos(y) / x` with 2.3.0. Before 2.4 it also closes the open controls of `mcx`, `mcphase` and `mcu1`,
  and makes nothing of an annotated `QFTGate`.
- Where the record was false, Qiskit worked the formula out, with its last bits and [its zeros](tiny-values-taken-for-zero.md). So `1e17 * (x - x * y)` lost a tiny x.

**Fix.** With a Qiskit before 2.6:

- The record is used only if it gives Qiskit's own value at two ordinary points.
- Each formula is worked out in plain floats from both the record and the text. The text may be false too: `y / -(x * y)` is printed as `y/-x*y`. A value is taken if it is Qiskit's own,
  or else if its account is true at the two ordinary points. Otherwise the sweep is refused, and told to use a newer Qiskit or a parameter of its own for that angle.
- A file with inputs is read anew at each point.
- Before 2.5, a QPY file is refused if a formula in it has a step that may be misread, such as a division by a parameter, or if it holds one of those gates.

Of 12,000 random formulas from QPY, none is wrong now with 2.1.2, 2.3.0, 2.3.1, 2.4.2 or 2.5.2. Nor is any of 480 gates, plain, inverted, controlled or raised. What such a Qiskit has simplified wrongly while the user built a `QuantumCircuit` is not in the circuit that we get.

**Test.** `tests/circuit/readers/test_older_qiskit.py`, with the Qiskit of `make pennylane`.

About 6,000 random formulas were bound to values down to 1e-17 with each of 2.1.2, 2.3.0, 2.4.2 and 2.5.2. About 200 were refused, and none was wrong, apart from one that had lost a term while it was built.
Before, 136 of 3,000 were wrong with 2.3.0. With ordinary values, one of 6,700 is refused with 2.3.0, and none with the others.

**Cost.** None with Qiskit 2.6. With an older one, a formula takes about 0.2 ms at each point, a file with inputs travels as one program for each point, and such QPY files are refused though most would be read rightly.
A formula is refused if both its accounts are false, or if it has a complex step that Qiskit has not folded away. One with `sign` may be refused at tiny values.

## Two terms that only look alike

**How it showed.** With Qiskit 2.3.0, a QPY file that a newer Qiskit had written took `rx(2 * a - (a + 2))` for `rx(0)`, and gave ⟨Z⟩ = 1 for 0.454.

**Found by.** An independent test of the clients and connectors.

**Cause.** That Qiskit cancels two terms with the same operands, whatever their operators are, and its loader builds each formula anew. So it does in sums, such as `(a - 2) + 2**a`. The loaded circuit has nothing left to check.

**Fix.** With a Qiskit before 2.5, a file is refused if a formula adds or subtracts two results that are made of one and the same parameter (`readers/mending.py`).
Of 64,000 random formulas in which a few parameters and numbers recur, 962 were wrong with 2.3.0, and none is now. Other versions were not tried again.

**Test.** `test_a_newer_qiskits_file_does_not_lose_two_terms_that_only_look_alike`, in the same file.

**Cost.** With such a Qiskit, formulas like `2 * a + a * a` are refused from QPY too, though they would be read rightly: 8,000 of those 64,000.
