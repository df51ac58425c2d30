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

## Family by family
Each cell has the old rule and then the new. The search ran 334 circuits of each family before, and the first 150 after (313 of the cats).

| Traps | Given a bar | Median bar ÷ error | Worst error, in bars | Covered by estimates | Worst error, in estimates |
|---|---|---|---|---|---|
| cats | 45% → 32% | 21.4 → 4.6 | 1.0 → 1.0 | 99.6% → 99.8% | 4.4 → 4.3 |
| nested pairs | 49% → 47% | 212.6 → 139.0 | 1.0 → 1.0 | 92.9% → 99.9% | 68,955.2 → 5.0 |
| hidden pairs | 100% → 95% | 642.4 → 2397.6 | 0.8 → 0.4 | 98.7% → 99.8% | 315.6 → 5.1 |
| near iswap | 99% → 86% | 589.7 → 2191.9 | 0.3 → 0.1 | 99.8% → 99.9% | 20.8 → 3.4 |
| drifting pairs | 52% → 39% | 143.9 → 789.9 | 2.0 → 0.5 | 98.5% → 99.4% | 58.6 → 4.9 |
| returning pairs | 77% → 57% | 224.4 → 1967.6 | 1.1 → 0.2 | 98.3% → 99.6% | 123.9 → 15.9 |
| carried pairs | 88% → 88% | 17.4 → 17.3 | 1.0 → 1.0 | 37.0% → 100.0% | 37.0 → 1.0 |
| repeated turns | 74% → 73% | 12.4 → 12.7 | 1.0 → 1.0 | 38.0% → 100.0% | 422.2 → 1.0 |
| masked turns | 70% | 12.0 | 1.0 | 95.0% | 25.4 |
| close caps | 62% → 52% | 319.8 → 601.4 | 0.5 → 0.2 | 98.5% → 99.2% | 86.4 → 6.9 |
| quenches | 80% → 66% | 146.8 → 762.4 | 0.8 → 0.2 | 99.5% → 99.7% | 12.7 → 2.9 |
| sparse circuits | 9% → 7% | 626.3 → 899.9 | 1.0 → 1.0 | 99.7% → 99.9% | 32.0 → 2.6 |
| raised cutoffs | 80% → 71% | 128.9 → 232.5 | 0.7 → 0.4 | 99.8% → 99.9% | 1.7 → 1.6 |
| weak links | 82% → 82% | 312.4 → 289.3 | 0.9 → 0.4 | 97.4% → 98.8% | 21.8 → 3.5 |
| small steps | 95% → 85% | 86.9 → 118.1 | 1.1 → 0.7 | 99.5% → 99.6% | 2.5 → 1.7 |
| continued states | 41% → 28% | 307.8 → 1215.4 | 1.0 → 0.5 | 99.7% → 100.0% | 2.1 → 1.0 |

The hard families were scored on the same points under both rules. Those were recorded before there was a floor, so it is missing from these figures, and from `held-out.json`.

| Family | Given a bar | Median bar ÷ error | Worst error, in bars |
|---|---|---|---|
| link between unlike leads | 20% → 24% | 93 → 100 | 0.42 → 0.34 |
| moving impurity | 20% → 27% | 992 → 686 | 0.21 → 0.29 |
| deep resonant level | 16% → 23% | 1,666 → 1,616 | 0.42 → 0.17 |
| xxz with a weak bond | 72% → 49% | 320 → 1,379 | 0.14 → 0.06 |
| cat in fine steps | 41% → 49% | 384 → 287 | 0.13 → 0.50 |
| cat under dimerised hops | 43% → 48% | 169 → 109 | 0.30 → 0.64 |
| ghz in a transverse field | 28% → 28% | 1,951 → 1,463 | 0.03 → 0.04 |
| wide quasiperiodic chain | 71% → 46% | 197 → 732 | 0.27 → 0.24 |
| long tilted heisenberg | 78% → 50% | 499 → 2,840 | 0.08 → 0.06 |
| first cx layers | 44% → 37% | 241 → 199 | 0.27 → 0.27 |
| first strong matchgates | 97% → 77% | 282 → 836 | 0.65 → 0.61 |
| first kicks near duality | 30% → 24% | 76 → 75 | 0.23 → 0.23 |
| fine tilted xxz | 64% → 49% | 244 → 916 | 0.25 → 0.05 |
| xy in a transverse field | 88% → 66% | 503 → 1,790 | 0.13 → 0.05 |
| kicked ladder | 100% → 79% | 342 → 1,764 | 0.08 → 0.08 |
| all | 53% → 44% | 302 → 819 | 0.65 → 0.64 |

## A cone that is a bound
All figures above are for a cone of estimated speed, which [a cascade outran](../bugs/error-bars/a-cascade-outran-the-light-cone.md). The guard now has a proved cone, and counts [correlated cuts](../bugs/error-bars/far-cuts-in-a-cat-state.md). On the same points:

| The cone widens by | Median bar ÷ error: hard, everyday | Given a bar | Worst error, in bars |
|---|---|---|---|
| The estimated speed | 819, 1,600 | 44%, 53% | 0.64, 0.21 |
| One site in each layer | 1,399, 2,278 | 35%, 49% | |
| **e times the estimate, and at most one site** | 1,363, 2,296 | 36%, 49% | 0.61, 0.09 |

So these families hardly tell the bound from the causal cone. It gains where weak gates lie between a heavy loss and a far qubit. The cat states and the impurities pay most: their shares of bars fall by a fifth to two thirds.
