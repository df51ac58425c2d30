# The first example in the description of the formats did not run

**How it showed.** It raised `ImportError`, and its text said that site i is qubit i.

**Found by.** The outside review of b0c0a14.

**Cause.** No test ran it.

**Fix.** It keeps the order, and the text names `start_order` and `qubit_order`.

**Test.** `tests/circuit/test_compiler.py` runs it.

**Cost.** None.
