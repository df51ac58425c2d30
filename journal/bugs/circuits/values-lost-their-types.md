# OpenQASM 3 values lost their types

**How it showed.** `floor(3.7)/2` was 1. `int[32] total = 1; total += uint[2](c)` wrapped to 0. `angle[n]`, `~` and `<<` ignored widths.

**Found by.** The outside review of b0c0a14.

**Cause.** Known values were plain Python numbers, and counted beside measured ones as only so wide as their digits.

**Fix.** Each value carries its type and width (`readers/qasm3/values.py`), and one rule gives a result's type whether it is known or measured.
[formats.md](../../../docs/inputs.md#openqasm-3) lists our choices where the specification leaves one.

**Test.** `tests/circuit/readers/test_qasm3.py`; the fuzz target `typed_texts`.

**Cost.** A measured `int` with no width takes 64 bits, not 32. `int[n](c)` is signed, so a file that compared it with 2ⁿ-1 changes its meaning.

**A bug of the new reader.** Qiskit takes any gate called `pauli_product_rotation`, as its own exports are, or `store`, for its own instruction, and
crashed. Such a name now reaches it with a space at its end: `test_a_gate_may_have_the_name_of_one_of_qiskits_own_instructions`.

**Another.** For a `uint[3]`, Qiskit exports a sum that wraps around as `v + 7`, which by the specification does not. So 4 of 500 random exported
conditions, which had been right, were taken for false. The text alone cannot tell the two apart, so a file in the exporter's very form has Qiskit's
meaning (`syntax.is_qiskits_export`): `test_an_exported_sum_of_a_variable_and_a_literal_wraps_around_as_in_qiskit`. A file by hand that has that
form has that meaning too, as formats.md says. In such a file `~` on a literal is refused, since the export has dropped its width.

**A third.** For `const uint[8] n = 3`, `rx(-n * 0.1)` had been right, and became `rx(25.3)`; `q[-n]` was refused. A negated `uint` is now promoted, as in C and as in `0 - n`.
