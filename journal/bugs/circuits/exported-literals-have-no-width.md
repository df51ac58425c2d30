# Exported literals have no width

**How it showed.** In Qiskit, a 1 of three bits that is shifted by 3 is 0, and `expr.add(5, 4)` is 1. Their exports are `1 << c` and `5 + 4`, which by the specification are 8 and 9.
Of 4,000 random conditions, nearly half of whose operands were literals, 320 had another value in the file than in the circuit.

**Found by.** Not recorded.

**Cause.** `qasm3.dumps` writes a literal without its type. Circuits that differ only in that width have the same file, so no reader can give each its meaning.

**Fix.** In a file of the exporter's form, whatever hangs on the lost width is refused, and a cast mends it. That is `~` on a literal, a literal that is shifted left by measured bits, and
a formula of literals that may have wrapped around (`readers/qasm3/literals.py`). The lost width holds each literal of the formula. And it is that of the operand beside it, or Qiskit would
have written a cast. A formula that stays within the least such width has one value. So `c == 1 << 2` is read if c has three bits, and `c & (1 << i)` always, as Qiskit has no `int` there.
A formula that is read, and a `uint[n]` that is divided by a literal, now also keep Qiskit's type in what follows: `(1 + 2) + v` wraps around as `3 + v` does.

**Test.** `test_an_exported_literal_that_is_shifted_by_measured_bits_needs_a_cast` in `tests/circuit/readers/test_qasm3.py`, and the four after it.

**Cost.** A file by hand in that form needs the cast too, as in `c < 1 << 3` for three bits. Angles, sizes, ranges and the indices of qubits are read as before.

**Tried since.** 917 random conditions against an evaluator of our own. All were right as circuits. Of their exports, 563 were right and the rest were refused, 147 of them for a lost width.
