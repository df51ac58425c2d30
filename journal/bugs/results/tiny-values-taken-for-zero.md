# A sweep took tiny numbers for zero

**How it showed.** With `rx(x * y * 1e34)`, the point x = 1e-25, y = 1e-9 had an angle of 1e-25 in place of 1. A division by 1e-34 was refused as one by zero. Such numbers are common in SI units.

**Found by.** Not recorded.

**Cause.** Qiskit's expressions take any number below 2e-16 for zero, both as they are built and as they are bound.

**Fix.** Each angle is also worked out in plain floats, and that value is taken if Qiskit's differs (`readers/gates/formulas.py`). An OpenQASM 3 file that joins an input to a constant below 1e-6 or
above 1e6 is read anew at each point, so that no expression is built. A constant that Qiskit has dropped while the user built a `QuantumCircuit` is not in the circuit that we get.

At first that value was held against Qiskit's binding of all values at once. But a circuit binds them in turn, and then lost more: `0.5 * y / (x / y)` at x = 1e18, y = 1e9, and 18 of 13,700 random formulas.
It is now held against that. In a `for` loop, a formula that also has the loop's variable must be kept by Qiskit. What is left of it is tried at one value, and refused if a part is lost.

**Test.** The last three of `tests/circuit/readers/gates/test_formulas.py`.

**Cost.** About 20 µs for each formula at each point, where it was 4; up to 90 with a function, and 300 with a fractional power. So a coordinator's limit of 900 s now holds about 50 million angles, or 3 million such powers. Bare parameters cost nothing more. A file with such constants travels as one program for each point.

**Tried since.** Sweeps of 579 random formulas, at three points each, against plain floats. One differed, in which Qiskit had dropped the constant of `-1e-17 - y` as the circuit was built.
