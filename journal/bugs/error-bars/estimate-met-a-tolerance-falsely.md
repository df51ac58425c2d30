# An estimate met a tolerance falsely

**How it showed.** Five Bell pairs fill a bond of 32, and a weak pair lies around them. With `trust="estimate"`, 0 met a tolerance of 1e-3 for a true 0.02.

**Found by.** An independent test of the numerics, by a model.

**Cause.** Caps 16 and 32 both drop the pair, and only the estimate was asked, which goes by their difference.

**Fix.** The worst that the losses can do must be below the tolerance too. [Each cheaper test was fooled](../../readout/shared-losses.md#a-tolerance-by-the-estimates).

**Test.** `test_a_pair_that_both_caps_drop_meets_no_tolerance_by_the_estimates` in `tests/results/test_estimates.py`, and `test_generated.py`.

**Cost.** Such a climb now ends only a little before the default one: the tutorial's at cap 120, where it ended at 56.

**Tests that relied on the bug.** Four needed a tolerance to be met that the worst case exceeds. Each has a larger tolerance now, and the same circuit, caps, faults and checks.

| Test | Worst case | Tolerance | Still |
|---|---|---|---|
| `tests/simulation/test_accepting.py`, `files/test_finished_results.py` | 1.7e-3, from one lone cut | 1e-3, now 2.5e-3 | the estimates end at cap 32, and the bars above it |
| `tests/frontend/test_stopping.py` | 0.014, from the cutoff | 0.01, now 0.02 | the estimates meet it at once, and the bars never |
| `tests/faults/scenes/test_ladders.py` | 2e-4 at its limit of 200 | 1e-4, now 6e-4 | it is met at that limit, where the cap cuts |
