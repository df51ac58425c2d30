# A dropped pair behind a weak branch

**This is open.**

**How it shows.** Weak gates part a pair of angle 1e-4, and later bring it back. In between, a branch with 3% of the weight fills the bonds, and is undone. With a largest cap of 24,
a tolerance of 4e-5 is met by -1.7e-6 ± 1.8e-5, for -1e-4. That is 2.5 tolerances and 5.5 bars. We found it by tuning this circuit against the bars; the worst miss that tuning reached was 7.4 bars.
With the default limit on the cap, the climb goes from 16 to 32, and this circuit's value is right.

**Cause.** The larger cap loses little but the pair, which is [a cliff](pair-brought-together-by-weak-gates.md): 7e-9, where the smaller loses 2e-5. But the rule knows a cliff only by a loss
that is near the square of the smaller cap's, or below it. A weak branch scales both losses down, and so the square by more. The loss then counts with only one over the cap.

**What failed.** An ordinary quench with little entanglement has losses of just these sizes, so we found no rule that widens only this bar. Counting an eighth of every loss, in place of one over the cap,
brings this miss down to 2.3 bars, and a quarter to 1.2. In 60 ordinary quenches the median bar then goes from 47 times the error to 57, or to 71. Either changes the bars of all runs above a cap of 8,
and needs the calibration again, which has not been done. It is `_least_steepness` in `results/evidence.py`.

**Test.** `test_nor_by_a_pair_behind_a_weak_branch` in `tests/results/test_shared_errors.py`, which is expected to fail.
