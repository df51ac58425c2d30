# A readout error made observables those of the measured state

**How it showed.** Beside any gate noise, a readout error of 1e-6 on final measurements turned X0 X1 = 0.999 into 0 ± 0.005, by trajectories and by the density method. Every device's model has both kinds of noise.

**Found by.** A model's reading of the project's own records. The manual had admitted it.

**Cause.** Misreading a bit counted as reading it. So the measurement was not final, and was carried out.

**Fix.** A readout error now hands an outcome on, as a copy does. A final measurement stays a sample, and the sample remembers the errors that it has met (`_Recorded` in `circuit/readers/writes.py`).
The wiring lists each error with the bits that it strikes, so that copies flip together, and the result's assembly draws them. Each shot has its own stream, whichever shots share its trajectory.
That also serves a `ReadoutError` that was appended to the circuit, and a measurement under a condition. The program's gates are those of the circuit without such errors, so with one seed the observables are equal to the bit.

**What we did not take.** Two tosses and a conditional store could say "1, 0, or the sample" with no new field. But that cannot express an error that flips more often than not, and its events would move the other draws.

**Test.** `tests/circuit/dynamic/test_readout_errors.py`, from `test_observables_are_the_same_with_and_without_the_error_of_a_final_measurement` on. The exact mixtures of `mixtures.py` now apply the wiring's errors.

**Cost.** A new field of the wiring, `misread_bits`. Stored programs run as they did. A job with such errors is another program now, and its seeded shots are others. It takes as long as the job without them.
The first version read each such circuit twice. That is now left only for final measurements that do not close the circuit.
