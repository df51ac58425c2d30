# A drive whose formula cancels was refused

**How it showed.** `(1 - cos x) / x**2` with x = 0.3 (t - 5) was "not smooth near the time 5", and `x / (exp(x) - 1)` failed there. Others took 5 to 20 times the gates. All had been right before drives were read at their landmarks.

**Found by.** A test of the fixes of `evolve` and `ground_state`.

**Cause.** A landmark is read 64 roundings from the centre. There such a formula is only rounding, which passed for a pulse.

**Fix.** A landmark at which the drive fails is read a little later. One whose errors have an angle under 1e-4, and stay ragged over four doublings of the distance beyond the last large one, is rounding, and cuts no step.
The angle alone was rejected, as it would drop faint pulses. Judging each landmark by itself took 26 s, since the rounding makes thousands of them. So one verdict holds for all within its reach.

**Test.** `test_the_rounding_of_a_formula_that_cancels_is_no_pulse` and `test_a_faint_and_narrow_pulse_is_no_rounding`, in `tests/hamiltonians/test_verdicts.py`.

**Cost.** Up to 200 more calls of a drive for each cut at a landmark.
