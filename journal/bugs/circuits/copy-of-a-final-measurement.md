# A last measurement in a subroutine was carried out

**How it showed.** After `c[i] = read(q[i])`, with the body `return measure a;`, a Bell pair had X0 X1 = 0 and no entropy.

**Found by.** An independent test of the compiler, by a model.

**Cause.** A copy counted as reading the outcome. So did keeping a bit's old value where a condition is false.

**Fix.** Only conditions and formulas read. To copy a final outcome, `readers/writes.py` samples the qubit into the other bit too, under a flag if there is a condition.

**Test.** `test_a_last_measurement_is_only_sampled_however_its_outcome_is_copied`, in `tests/circuit/readers/test_writes.py`.

**Cost.** Such a circuit is read twice. One case in `test_final_measurements.py` had demanded that `c[2] = c[1]` carry out the measurement. It now demands that of `c[2] = !c[1]`, and the opposite of the copy.
