# Narrower estimates missed an echo

**How it showed.** Sixty XXZ chains of ten spins went through 45 echoes, with a weak gradient at each turning point. A climb by estimates claimed 2.04e-5 for `X3 X8` at an error of 2.43e-5. 71eedc1b goes on, and is right to 1.5e-6.

**Found by.** A test of [the narrower estimates](../../readout/stalled-estimates.md), by a model, before any release had them.

**Cause.** In an echo the fields are the whole signal, and all rungs lose the same part of it each time. Three of the changes hid that. These are single rungs, with their errors in estimates:

| Change | 71eedc1b | With it | Now |
|---|---|---|---|
| A stall across a short leap counted a quarter | 0.41 | 1.06 | 0.39 |
| Fields that keep the count of ones did not count. A reading at the turning point keeps the gates around them from fusing into a weak one | 0.15 | 2.09 | 0.15 |
| The weakest fields counted as the tail of disorder, even if all were weak | 0.87 | 1.45 | 0.87 |

**Fix.** The first two are undone. Fields pass for disorder only if the strongest are within three octaves of the strongest coupling.

**Test.** `tests/results/test_echoes.py` for the first two, and `test_long_climbs.py` for the third.

**Cost.** By the earlier replays, stalls in full take 4% more time in the mean and 7% in the geometric mean, and one more of 60 tolerances is not met. The weak field of `test_long_climbs.py` ends at step 13, for 11 with the changes and 16 before them. In 40 drawn disordered chains, the weakest angle that counts is 2⁻⁴ in the median, for 2⁻² and 2⁻⁷. We did not run `calibration.costs` again.

## What stays open

We drew echoes of ten spins, with 15 to 60 rounds and a gradient or one field of 3e-4 to 1e-2. Each asked for one pair, to 0.3 to 0.9 of its value, with `CHEAP_S` at 0.
Of 225 climbs, 9 claimed falsely with the three changes. Now 7 of those do, and 8 of 237, by up to 2.4 tolerances. 71eedc1b makes the same 8 claims.
Ninety copies of one of them need no patch: all three rungs lose the whole of `X5 X6`, which is -1.6e-3, and claim 1e-3 with an estimate of 5.3e-5. The bar is 2.4e-2.

In one echo that is read at its turning points, the last estimate is 58 times too small, with nothing patched. There a field of 5.6e-5 makes a pair whose cuts are 3.5e-6. So it does not count as hidden, though the rung loses a part of it in each of 30 rounds, and those cuts do shrink with the threshold.
Its bar holds. We have tried no mend. `tests/open_bugs/test_errors.py` keeps both.
