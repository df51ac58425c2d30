# One large weight passed for converged

**How it showed.** With a blockade of 1e5, the energy was -4.73 for -5.14, with a variance of 0.35, and nothing warned.

**Found by.** Research jobs that a model ran as a physicist would, and a check of public reports against other simulators, by a model.

**Cause.** A steady fall was taken to last 99 more intervals, and was held against a limit that grows with the largest weight.

**Fix.** A steady fall counts unless it is rounding, or less than the cap costs. From a ratio of about 1e7 on it is rounding, and then the second start disagrees. See [second-start.md](../../hamiltonians/second-start.md).

**Test.** `test_a_hard_blockade_is_not_converged_before_it_has_cooled` and `test_drawn_ground_states`, in `tests/hamiltonians/test_verdicts.py`.

**Cost.** Such a search takes all its doublings, and still does not reach the ground state. It says so.
