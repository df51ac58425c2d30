# Losses that both caps share

## The problem
A bar counted ten kinds of loss in full, and any other with a quarter or an eighth of its worst. Circuits had been built that were off by [2.2](../bugs/error-bars/pair-behind-a-weak-branch.md),
[5.9](../bugs/error-bars/cuts-that-follow-a-moving-pair.md) and [7.2 bars](../bugs/error-bars/cuts-gathered-into-one-value.md). A tolerance could be missed twice over by the bars, and
[without limit by the estimates](../bugs/error-bars/estimate-met-a-tolerance-falsely.md). But bars were already 300 times the error, so we first tried to widen only some.

We recorded the calibration's ladders, 2,400 traps and 47 tuned ladders once, and scored every rule on those points.

## The bars
The first two rows are from samples of the values, taken before the last families had been recorded. There the old rule had 313 and 340.

| Counted in full | Median bar ÷ error: hard, everyday | Given a bar | Fooled by |
|---|---|---|---|
| As before, and all losses after a swap, at an unmoved qubit, by the cutoff or before a save | 322, 410 | 54%, 67% | pairs that weak gates move: 2.1 bars |
| ... and the bond that has lost most | 759, 644 | 48%, 61% | nothing recorded |
| ... and lone cuts, losses alike and those below a cliff, all gathered | 658, 866 | 46%, 65% | a long string, and then a parity: 2.3 to 2.9 bars |
| Every loss in the light cone (a sample too) | 1,458, 1,726 | 39%, 48% | |
| **Every loss that came early enough to arrive** | 819, 1,600 | 44%, 53% | |
| The old rule | 302, 420 | 53%, 74% | |

We had built the third row, and took it for good. But a full bond can cut the same small turn twelve times while the smaller cap loses five times as much there. That has no sign of a shared loss.
Sixteen such blocks, read by one string, were off by 2.3 bars. We added a case for long strings, and a ladder of CX gates then put the same parity on one qubit. Both tests end `tests/results/test_shared_errors.py`.

So we gave up telling harmless cuts from harmful ones, and the guard has no cases left (`results/light_cones.py`). What does set a loss apart is whether it can arrive. The old cone had the width of the whole run for every loss,
though most is lost late. With a cone that narrows with time, the cat states and the impurities get more bars than before, or as many, and narrower ones. Short uniform chains pay most, up to six times.
The limits on the width in `tests/results/test_error_bars.py` rose from 150, 200 and 400 to 800, 300 and 800, and its series runs at cap 24, as cap 16 no longer gives all its bars.

Bars covered every value of every family, before and after. No family's estimates cover less than they did.

## A tolerance by the estimates
*Strictness* is the median of what must be below the tolerance, over the largest estimate, for local values in ordinary families.

| Beside the estimate | Strictness | Worst error ÷ tolerance |
|---|---|---|
| Losses with a sign of being shared | 1.4 | 59, for drifting pairs |
| ... and the probes' step, and all of a few cuts | 6 | 2.5 |
| ... or the root of the largest weight, and the square of its amplitude | 13 | under 1 in all records. A circuit that took a minute to build reached 3.8 |
| **The whole worst case** | 51, before the narrower cone | under 1 |

A returning pair that is off by a fifth of the worst has the same number of cuts, ratio of weights and probes' step as a plain quench, within a factor of two or three. So any test that lets the quench stop early lets the pair through.
We chose the true verdict. The price is that `--trust estimate` now saves one rung at most, or little more: the tutorial's climb ends at cap 120 for 56, and by the bars at 160 for 112.
Whoever wants only an estimate can run a ladder of fixed caps.

Caps are now aimed as if errors fell with the weight to the power 0.7, for 0.8. The guard goes as 0.5, but that took a needless rung in the tutorial, as the weight falls faster than it is extrapolated. We compared only four climbs.
