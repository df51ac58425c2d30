# A dropped pair behind a weak branch

**How it showed.** Weak gates part a pair of angle 1e-4, and later bring it back. In between, a branch with 3% of the weight fills the bonds, and is undone. With a largest cap of 24,
a tolerance of 4e-5 was met by -1.7e-6 ± 1.8e-5, for -1e-4. That is 2.5 tolerances and 5.5 bars. And 100 pairs, each dropped behind weak branches and then gathered on one qubit, were off by 22 bars.
We found both by tuning circuits against the bars.

**Found by.** Tuning circuits against the bars.

**Cause.** The larger cap loses little but the pair, which is [a cliff](pair-brought-together-by-weak-gates.md): 7e-9, where the smaller loses 2e-5. But the rule knew a cliff only by a loss
that is near the square of the smaller cap's, or below it. A weak branch scales both losses down, and so the square by more. The loss then counted with only one over the cap, and only on the worst bond.

**Fix.** An ordinary quench with little entanglement has losses of just these sizes, so the rule no longer looks for cliffs. Every loss in a value's light cone counts with a quarter of the worst that it can do,
and the bonds add in squares (`LEAST_SHARE` in `results/evidence.py`). With the tolerance's margin, that worst is within twice a tolerance that is met. The gathered pairs are now off by 3.7 bars.
This is still no proof: the light cone is an estimate, and so is Σ √ε in a chain that is only roughly canonical.
And [a pair that moves while it is cut](cuts-that-follow-a-moving-pair.md) did fool it, so a tolerance now has a test of its own.

**Test.** `test_no_tolerance_is_met_falsely_by_a_pair_behind_a_weak_branch` and `test_even_from_behind_weak_branches` in `tests/results/test_shared_errors.py`.

**Cost.** It is large. In the calibration's families, all scored from the same runs:

| Every loss counts with | Median bar ÷ error | Values given a bar | Tolerances met | Tuned circuits |
|---|---|---|---|---|
| one over the cap, on the worst bond (before) | 60 | 65% | 30,028 | 22 bars |
| a quarter, on the worst bond | 109 | 64% | 28,642 | 22 bars |
| **a quarter, in squares** | 289 | 53% | 28,268 | 3.7 bars |

IBM's circuit loses its one bar, at cap 512. For local values and tolerances of 1e-2 to 1e-5, a climb through doubling caps needs one more rung in 24 to 44% of cases, and more than one in up to 2%.
`--tolerance 1e-3 --observe Z500` on the README's quench ends at cap 96, where it ended at 64; its bar at 64 went from 1.8e-4 to 3.9e-3. A quench of 14 qubits meets 1e-4 at cap 128, where it cuts nothing, and no longer at 96.
So the limit on the cap in `test_all_three_commands_choose_the_same_caps_for_a_tolerance` went from 100 to 200.
The limits on the width in `tests/results/test_error_bars.py` went from 30, 40 and 200 to 400, and for a series and a table from 30 to 150. The first three still hold, and are tested, for the rule without this term.

**What failed.** An eighth of every loss, on the worst bond, mends the first circuit. A minute of tuning then found another that met a tolerance falsely, at 5.1 bars.
A quarter on the worst bond mends both, but not the gathered pairs.

**A second case,** found by a model in an independent test of the numerics. On six qubits, all 20 values of one such family were outside their bars, by up to 2.2. A quarter of the worst is too little for a circuit that reaches the worst.
[Every loss now counts in full](../../readout/shared-losses.md), which also gives the cost: `test_one_pair_that_is_dropped_in_steps_behind_weak_branches_is_within_its_bar`.
