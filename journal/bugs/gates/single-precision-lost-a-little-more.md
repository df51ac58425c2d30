# A gate in single precision lost a little more than an SVD

**How it showed.** `python -m tests.fuzz --target gates --seed 3013669376`. At a cap of 42, on a bond that had discarded 1e-3 before, the state lost 2.0443e-7 where an SVD loses 2.0244e-7.
Seed 4515 lost 1.0e-7 for 6.0e-8, and reported 3.3e-8. Of 2,232 such gates on steep spectra, 342 lost more than the check allows.

**Found by.** The fuzzer, seed 3013669376 of the target `gates`.

**Cause.** Single precision resolves light weights only if the Gram matrix is graded, as it is when the pair's columns fade with the right bond's Schmidt values. If all columns weigh about the same,
eigenvalues below about 1e-6 are blurred, and the gate keeps a wrong mixture of light states. The probe compares its residual with the whole weight, and so cannot see that.

**Fix.** The new left site shows what each kept vector really weighs. If that differs from its eigenvalue by more than 3e-5 of itself and 5e-11 of the whole, the gate is done again in double precision
(`are_weights_resolved` in `mps/kernel/gate.c`). In each of the 342, some weight was off by 2.5e-4 or more. Of 1,554 such gates that now stand, the worst uses 4% of what the check allows.

**Tests.** `test_light_states_that_it_cannot_tell_apart_are_left_to_double_precision` in `tests/mps/kernel/test_single_precision.py`, and the last of `tests/fuzz/test_targets.py`. The check is unchanged.

**Cost.** One more pass over the new left site, and fewer gates in single precision. Scrambling circuits lose none. Those with steep spectra lose more the larger the cap, and then pay for the vain try too.
These are CPU seconds of gates in `bondchain reference` on one core of a shared host, whose speed drifted by a fifth. They are medians of three or four runs in turn, or one run at cap 1,024. An earlier three of `lab` at cap 256 gave 4.7 and 5.7.

| Circuit, qubits × layers | Cap | Gates in single precision, before | after | Seconds, before | after |
|---|---|---|---|---|---|
| `lab`, 64 × 60 | 64 | 1,364 | 1,364 | 0.95 | 0.94 |
| `ising`, 64 × 60 | 64 | 867 | 477 | 0.94 | 1.18 |
| `parity`, 64 × 60 | 64 | 1,071 | 1,007 | 0.38 | 0.39 |
| `lab`, 32 × 24 | 256 | 114 | 114 | 4.7 | 4.7 |
| `parity`, 32 × 44 | 256 | 120 | 87 | 2.5 | 3.0 |
| `hopping`, 32 × 44 | 256 | 122 | 108 | 0.70 | 0.85 |
| `lab`, 26 × 16 | 1,024 | 12 | 12 | 58 | 53 |
| `parity`, 26 × 44 | 1,024 | 18 | 3 | 40 | 53 |

The check is cautious, and also refuses some graded pairs that were split well. So three tests changed: that of the vectors' lengths takes the first gate that stands, a gate of a circuit may fall back if it keeps a weight below 1e-5, and the pair
of `test_weights_far_below_the_rounding_of_the_largest_are_still_told_apart` is graded more steeply, since rounding decided whether the old one stood.

**How near the tests are to the threshold.** A phase on a gate's matrix changes all of its rounding, so we tried 100 to 1,000 phases on each. The gates that must stand in the tests of a circuit and of the graded pair used up to 0.75 of what
the check allows, so those tests now take the first of three phases that stands. The pinned routes use 0.03, and each of the simulator's 256 workloads in single precision has a gate that uses 0.12 or less.
The tests that have a gate near the threshold pass with both constants halved, and doubled. Without the sorting of columns, the restoring of lengths or this check, a test of each still fails.

**What it does not check.** The weight that such a gate reports is a difference of sums in single precision. It was off by up to 1.7e-7 in 2,517 gates, which is within the 4e-7 that each is charged.

**A false alarm of the fuzzer.** In double precision, seed 1366930887 keeps 478 equal weights, and reports a loss of 0.055 that is 8e-15 from an SVD's, as at b0c0a14. That is the rounding of 478 subtractions,
but the check allowed 5.5e-15 at any size. For a loss above 1e-3, `assert_truncated_as_by_svd` now allows 2⁻⁵⁴ for each kept weight.
