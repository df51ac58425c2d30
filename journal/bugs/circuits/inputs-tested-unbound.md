# A test of an input ignored its value

**How it showed.** In a sweep, `if (f == 1.0)` had the same outcome at every point.

**Found by.** The outside review of b0c0a14.

**Cause.** The test was applied to Qiskit's `Parameter` object.

**Fix.** Whatever needs an input's value raises `NeedsInputs`, and the file is then read at each point with that point's numbers.

**Test.** `tests/circuit/readers/test_qasm3.py`.

**Cost.** Such a sweep, and one with an `input angle` or a narrow float, has each point compiled alone.
