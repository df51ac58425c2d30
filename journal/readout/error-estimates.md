# An error estimate beside the guarded bar

## The problem
[The bars](error-bars.md) could no longer be fooled, and had become too wide to steer by. Their median was 306 times the error, and 47% of the values got none.
A tolerance of 1e-3 on a tilted Ising chain climbed to cap 480, where 24 would have done. We know no figure that is both tight and safe from traps, so a ladder now gives two.

All times here are CPU times on one core of a shared host, from single runs. Nothing was run above cap 512.

## Choosing the rule
We recorded about 100 of the earlier families at reduced sizes, at ten caps from 4 to 128 with either truncation, and 1,260 traps. Rules were then fitted to those records, for the
least mean logarithm of the estimate while each family keeps 97.5% of its values. `python -m benchmarks.calibration fit` does the same without the traps.

| Terms, beside the cutoff's and the saved state's | Median estimate ÷ error | Worst family covered |
|---|---|---|
| 3 · step · f / (1 − f), with the probes' steps; not fitted | 4 to 90, by family | 41%, at a weak link; a cat 64% |
| Steps, lost branch and fading | 55 | 89% |
| Steps, lost branch and blocked | 19.5 | 93% |
| Steps, fading and blocked | 27 | 95% |
| **All four** | 16.8 | 96% |
| ... and any one of: the lightest state kept, the root of the weight, undone gates, lone cuts, a loss inside a long string | 15.7 to 16.8 | 95 to 96% |

So the rule of one line is good for uniform quenches, but not for a domain wall at a weak link, which is everyday physics too. We kept all four, and rounded the factors up.

**The cutoff** pulled two ways. A fixed share of its amplitude was too small for small steps, or far too large for kicks. Cuts add as amplitudes only while the state stays the same, so we divide by the root of the
number of sites that an error has travelled. Counting the undone parts of weak gates, our first guess, changed nothing.

| The cutoff's term | Small steps covered | Kicked Ising at cutoff 1e-6: median ÷ worst error |
|---|---|---|
| 0.1 of its amplitude | 90.7% | 13 |
| 0.5 | 98.6% | 40 |
| All of it | 99.7% | 79 |
| **All, over √(sites travelled)** | 99.4% | 19 |

**A saved state** counts with its whole amplitude, which is half the worst. Of 84 continued traps, none then had a worst error above 1.9 times its largest estimate. With the whole worst, the median estimate doubled.

## Two rules, two tests
The first rule (43d72d38) had f = √ratio, and was fixed before 15 new families were run. It held 99.8% of their values, at a median of 6.6 times a job's worst error. But one family had only 93.6% (of 109 values),
35 climbs took a median 7.2 times the least cap's time, and the bar that was built on it was 1% wider than before.
So the exponent went back to depending on a string's length, as in the old bar (ddb393ea). It was fitted to the same records, and fixed before nine further families were run.

| The present rule | Worst family covered: plain, compensated | Median ÷ worst error, by family |
|---|---|---|
| The 15 families that had shown the first rule's width | 95.4%, 95.3%; the next 98.6% | 1.1 to 11.1; but 16.9 and 18.1 at a cutoff of 1e-5 |
| The nine that were blind | 99.0%, 98.8% | 1.3 to 6.6 |

One family of the fit stays at 88% with plain truncation: a cat whose branch dies.

## A climb in two stages
A user must be able to stop a default climb where the estimate would have. If the two aimed at different caps, that would be a third kind of result, or would need new rungs.
So the default climb first aims at the estimates, and then at the bars. Stopping only changes the ladder's `trust`, which the leader treats as any extension: it needs no new state, and the bits are the reference's.
The price falls on the default. Over 190 paired trials it took a median 1.08 times as long as in 0.2 (0.77 to 1.6 in eight of ten), 1.2 times in sum, and met as many tolerances, 133.

Ctrl-C stops there only if the run has no folder. With one, it must go on saving the rung under way.

## Choosing the caps
We replayed 87 climbs of 23 tuning families, with the first rule. *Model* takes a rung's time as its cap to the power 2.5, as at large bonds.

| Time over the least cap's, geometric mean | Measured | Model |
|---|---|---|
| Always double | 5.10 | 11.7 |
| Aim at the extrapolated cap, as before | 4.43 | 7.85 |
| **... and run only half of that cap, if it is beyond a doubling** | 4.32 | 7.35 |
| Aim, and allow steps of 8/3 | 4.35 | 7.77 |
| Both of those | 4.27 | 7.58 |
| Aim, beginning at cap 8 | 5.00 | 7.79 |
| Aim at 0.5 or at 1.2 of the tolerance, for 0.8 | 4.59, 4.52 | 8.63, 7.91 |

With the second rule the model gives 6.76. Extrapolating along the cap's fourth root or its logarithm was no better, and beginning at 12 gained a tenth in measured time and nothing in the model.
The first stage gives up no rung for being hopeless: its successor may already be enough, and would lack a partner.

**We aimed for a median of 4 times the least sufficient cap's time, and missed it on our own benchmark.** `python -m benchmarks.calibration.tolerance run --seed 2` gave, on eight of the blind families:

| Least cap that was enough | `--trust estimate`: runs | Last cap ÷ that | Time ÷ that run's: median (quartiles) | Default: runs, median |
|---|---|---|---|---|
| below 16 | 93 | 4.0 | 4.9 (4.0 to 6.0) | 36, 9.4 |
| 16 to 31 | 121 | 1.8 | 4.1 (3.2 to 5.9) | 44, 10.7 |
| 32 to 63 | 138 | 1.7 | 5.5 (4.7 to 6.8) | 39, 16.0 |
| 64 and more | 162 | 1.5 | 5.2 (4.3 to 6.7) | 14, 12.8 |
| **All** | 514 | 1.8 | **5.0** (4.0 to 6.5) | 133, 12.6 |

None of these claims was false. The default's figures flatter it, since it missed 57 of 190 tolerances by cap 256, where the estimates missed 6.
On eight other chains, with all Z and ZZ to 1e-2 and 1e-3 and a coarser choice of least caps, the median was 3.7 (1.7 to 6.5). The tilted Ising chain ended at cap 48, after 0.7 s.

Two things are in the way. The last cap is 1.5 times too large, because an estimate that holds 99% of the values in every family is well above the typical error. And most of these runs take 10 to 200 ms, where a small rung costs
little less than a large one, so half the time goes into the earlier rungs.

## The simpler bar
The bar is now the estimate of the cap's error and the guard, added in squares. Its own twelve constants are gone, with the terms for saturation, missed correlations and the lightest state kept, which probes no longer read.
We left out each of the guard's ten cases in turn, on the records:

| Left out | Values of traps outside their bar, of 63,000 | Worst miss, in bars | Verdict |
|---|---|---|---|
| Nothing | 7 (the old bar: 37) | 2.1 (2.0) | |
| The share of every loss | 246 | 13.5 | kept. It decides three bars in four |
| Undone gates; swaps; lone cuts; unmoved qubits | 10; 9; 8; 8 | up to 3.3 | kept |
| The cutoff; a saved state; a loss inside a long string | 7 | 2.1 | kept, since a simple circuit can reach the worst case of each |
| Close caps | 7 | 2.1 | removed, and [put back](../bugs/error-bars/close-caps.md) |
| A bond on which both caps lose alike | 7 | 2.1 | removed, and put back |

The worst case alone, with no cases at all, would be 3.8 times as wide.

Old and new were then run on the same 1,432 fresh traps of four families. Their worst misses agreed but for one value, which was off by 2.8 new bars. No gate led to it from any cut, and it was too small to fade.
The old bar had held it by accident of its fitted terms. A cut is a projection, and moves whatever is correlated with it, so the guard is now at least twice the weight discarded.

A further search of 5,012 traps had two nested pairs off by 1.2 and 2.8 bars, which the old bar held. So 90 circuits of a family had been too few to call the last case needless, and it is back.

Another 1,630 traps of 15 families were run under both rules, with half the cap, three quarters of it, and closer caps. In two new families a full bond cuts the same turn again and again, and these needed
[the case of close caps](../bugs/error-bars/close-caps.md) too. So no case of the guard is gone. With other caps, three of their circuits were off by 1.1 bars where the old bar held. Both rules met 405 tolerances, and none falsely.

Comparing the two rules had hidden that **both** missed in such circuits, also with half the cap: by up to 3.9 bars, in 187 of 450 ladders. Both caps cut the same turn, so the error is the whole worst case, of which the guard counted a quarter.
The case for "lost alike" saw only bonds inside a string, and one qubit has none. It now sees the whole light cone, up to the amplitude along one chain of gates. Without that limit, close caps lost all their bars in one test.
In the new family `repeated_turns`, on the same 358 circuits, coverage rose from 75.8% to 100.0%, the worst miss fell from 3.9 to 1.0 bars, and 70% of the values get a bar in place of 92%.
On the held-out ladders the median bar stayed the same, and no family's grew by more than 3.2%. The three circuits above were not kept, and so not tried again. Nor were the other families of traps, whose bars can only have widened.

On the same held-out ladders, the median bar went from 305.8 to 301.8 times the error, and the worst miss from 0.72 to 0.65 bars. The median is wider by over 2% in three families: by 8%, 23% and 45%.

## What the search finds

| Circuit | What happens | Circuits with a value off by ten estimates | Worst miss, in estimates |
|---|---|---|---|
| Returning pairs | Weak gates part a weak pair, which is dropped, and bring it back | 0.3% | 22 |
| Nested pairs | Weak pairs lie one inside the other, and both caps drop some | 0.3% | 13 |
| Masked turns | A full bond cuts the same small turn again and again, while the smaller cap loses far more there | 4% | 25 |

In the other 13 families the worst miss was 8 estimates. Every family had at least 95% of its values covered. A circuit that is tuned against the rule can be off by hundreds, and no rule can prevent that: two circuits can give the same values and losses at both caps, while their errors differ 300-fold. The bar holds both.

On IBM's kicked Ising circuit (127 qubits, 5 kicks of π/4), no cap up to 512 gets a bar. At 512 the magnetisation is off by 0.026, which is within its estimate.
