# A gate in single precision lost a little more than an SVD

**How it showed.** `python -m tests.fuzz --target gates --seed 3013669376`. At a cap of 42, on a bond that had discarded 1e-3 before, the state lost 2.0443e-7 where an SVD loses 2.0244e-7.
Seed 4515 lost 1.0e-7 for 6.0e-8, and reported 3.3e-8. Of 2,232 such gates on steep spectra, 342 lost more than the check allows.

**Cause.** Single precision resolves light weights only if the Gram matrix is graded, as it is when the pair's columns fade with the right bond's Schmidt values. If all columns weigh about the same,
eigenvalues below about 1e-6 are blurred, and the gate keeps a wrong mixture of light states. The probe compares its residual with the whole weight, and so cannot see that.

**Fix.** The new left site shows what each kept vector really weighs. If that differs from its eigenvalue by more than 3e-5 of itself and 5e-11 of the whole, the gate is done again in double precision
(`are_weights_resolved` in `mps/kernel/gate.c`). In each of the 342, some weight was off by 2.5e-4 or more. Of 1,554 such gates that now stand, the worst uses 4% of what the check allows.

**Tests.** `test_light_states_that_it_cannot_tell_apart_are_left_to_double_precision` in `tests/mps/kernel/test_single_precision.py`, and the last of `tests/fuzz/test_targets.py`. The check is unchanged.

**Cost.** One more pass over the new left site, and fewer gates in single precision: 24 for 35 in a kicked chain at cap 64, and 203 for 218 in a quench at cap 48. We have not measured it at larger caps, nor timed it.
The check is cautious, and also refuses some graded pairs that were split well. So three tests changed: that of the vectors' lengths takes the first gate that stands, a gate of a circuit may fall back if it keeps a weight below 1e-5, and the pair
of `test_weights_far_below_the_rounding_of_the_largest_are_still_told_apart` is graded more steeply, since rounding decided whether the old one stood.
