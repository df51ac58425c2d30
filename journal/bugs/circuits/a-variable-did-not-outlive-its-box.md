# A variable did not outlive its box

**How it showed.** A variable that got a measured value in a `box` was refused after it: "'copy 1' is not present in this circuit".

**Found by.** An independent test of inputs and dependencies, by a model.

**Cause.** The copy of the value was declared inside Qiskit's box.

**Fix.** A box only concerns timing, so it is read as a plain block. It may now hold a `return` too.

**Test.** `test_a_measured_value_outlives_its_box`, in `tests/circuit/readers/test_subroutines.py`.

**Cost.** None.
