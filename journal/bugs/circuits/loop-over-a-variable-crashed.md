# A loop over a classical variable crashed

**How it showed.** `for_loop(range(3), expr.Var.new(...))` ended in a `TypeError`.

**Cause.** The variable was bound as if it were a `Parameter`.

**Fix.** Each round stores its value in the variable.

**Test.** `tests/circuit/readers/test_qiskit.py`.

**Cost.** None.
