# Exported literals have no width

**This is open** for arithmetic on literals alone, and for a literal that is shifted by a variable whose value is known beforehand.

**How it shows.** In Qiskit, a 1 of three bits that is shifted by 3 is 0. Its export is `1 << c`, which by the specification is 8. Of 4,000 random conditions, nearly half of whose
operands were literals, 320 (now 134) had another value in the file than in the circuit. All of those that we read had an operation on a literal with no typed operand beside it.

**Cause.** `qasm3.dumps` writes a literal without its type. Circuits that differ only in that width have the same file, so no reader can give each its meaning.

**Fix.** In a file of the exporter's form, a literal that is shifted left by measured bits is refused, as `~` on a literal already was. A cast mends it.

**Why the rest is open.** Only a refusal is possible. But `c == 1 << 2` and `c & (1 << i)` are common in files by hand, which may have the exporter's form, and are right.
A Qiskit user has no reason to leave a sum of constants to the circuit.

**Test.** `test_an_exported_literal_that_is_shifted_by_measured_bits_needs_a_cast` in `tests/circuit/readers/test_qasm3.py`, and the next, which is expected to fail.

**Cost.** A file by hand in that form needs the cast too.
