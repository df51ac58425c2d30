# OpenQASM 2 lost gates when it was read as version 3

**How it showed.** Beside a condition on one bit, `rccx`, `rc3x`, `c3sqrtx`, `u0`, `asin` and `opaque delay` were refused. So was a gate with a capital beside a reset.

**Found by.** An independent test of the readers' fixes, by a model.

**Cause.** Version 3 lacks those, and a capital alone did not lead to the rewriting that Qiskit's loader needs.

**Fix.** The gates are supplied, the functions are renamed, a delay becomes the statement of version 3, and a file with such a capital is rewritten.

**Test.** `test_no_other_statement_takes_away_what_version_2_has`, in `tests/circuit/readers/dialects/test_version_2.py`.

**Cost.** A plain file that defines a gate with a capital takes the rewriter's 3 µs a statement.
