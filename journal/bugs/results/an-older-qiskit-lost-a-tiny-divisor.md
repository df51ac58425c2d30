# With an older Qiskit, a formula with a tiny divisor had another value

**This is fixed.**

**How it showed.** With Qiskit 2.1 to 2.5, `rx((x - y) / y + (z - 1) ** 0.5)` at x = 3e-17, y = 1e-17, z = 2 gave ⟨Z⟩ = 1 for -0.99. So it did with `log(z - 1)` or `sign(z)` as the last term.

**Found by.** An attack on the fix of [an older Qiskit's formulas](an-older-qiskit-gave-other-angles.md).

**Cause.** Neither account of such a formula can be checked at the two ordinary points, and Qiskit's own value fails on the tiny divisor. We took that for a formula with no value, and left it to
`assign_parameters`, which binds in turn, loses x and raises nothing.

**Fix.** A formula is left to Qiskit only if neither account has a value either. Otherwise it is refused, as the other formulas that cannot be checked are.

**Test.** `tests/circuit/readers/older_qiskit_user.py`.

**Cost.** None with Qiskit 2.6. With an older one, those points are refused.
