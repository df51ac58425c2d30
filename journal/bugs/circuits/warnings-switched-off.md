# Compiling switched off the process's warnings

**How it showed.** After two jobs of a primitive had compiled at once, no warning was ever shown again.

**Found by.** The outside review of b0c0a14.

**Cause.** `warnings.catch_warnings` swaps a global list. The second thread to leave put back the first one's "ignore". `redirect_stderr` around the OpenQASM 3
parser had the same race.

**Fix.** Neither is used anywhere now. Qiskit uses `catch_warnings` itself, in `MCXGate` for one, so our threads call it in turn.

**Test.** `tests/circuit/readers/gates/test_binding.py`.

**Cost.** Qiskit's own warnings reach the user. The threads of one process read their circuits one after another.
