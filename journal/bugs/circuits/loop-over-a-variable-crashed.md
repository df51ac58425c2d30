# A loop over a classical variable crashed

**How it showed.** `for_loop(range(3), expr.Var.new(...))` ended in a `TypeError`.

**Found by.** The outside review of b0c0a14.

**Cause.** The variable was bound as if it were a `Parameter`.

**Fix.** Each round stores its value in the variable.

**Test.** `tests/circuit/readers/test_qiskit.py`.

**Cost.** None.
