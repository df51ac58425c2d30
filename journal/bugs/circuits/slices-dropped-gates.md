# An OpenQASM 3 slice dropped its gates

**How it showed.** `x q[0:-1];` and `x q[3:-1:0];` did nothing. A slice out of range was clipped.

**Found by.** The outside review of b0c0a14.

**Cause.** Qiskit's importer turned an inclusive range into a Python slice by moving its end by one, across zero.

**Fix.** `readers/qasm3/` replaces the importer, and keeps only the language's reference parser. We had overridden most of the importer already, and each
part that was left had a fault. A construct that has no code is refused.

**Test.** `tests/circuit/readers/test_qasm3.py`; the fuzz target `sliced_texts`.

**Cost.** Empty slices are refused, as specified. So is a gate that reads a global variable that is not `const`. An error in a gate's body other than an
unknown gate is found only if the gate is called.
