# A tolerance climbs in the threshold

**The problem.** A climb in the cap, held to the worst case, cost 4 to 260 times the cheapest run that met the tolerance, and ended with errors a thousand times below it. [tolerance.md](tolerance.md) has that design.
A [threshold](../gate/threshold.md) reaches an error about five times sooner than a cap, and the error goes as its root, so a climb in it can forecast where it will end.

Some of these rules were later narrowed, [where they stalled](stalled-estimates.md).

## The rule for the estimates

A prototype scored rules on recorded rungs of about 5,900 small circuits, at four tolerances each. These are its false claims as the conditions are added, with the worst error in tolerances.

| Circuits | The change between rungs | + the heaviest dropped state | + stalled cuts | + weak gates | + the worst case while cheap |
|---|---|---|---|---|---|
| 4,189 traps of the search | 576 (7,600) | 102 (76) | 0 | 0 | 0 |
| 939 with cutoffs of their own | 2,405 | 2,401 | 0 | 0 | 0 |
| 440 traps against a climb | 284 (12,000) | 171 (121) | 11 (1.6) | 0 | 0 |
| 160 disguised pairs | 96 | 65 | 13 | 13 (2.0) | 0 |
| 48 tuned masks | 165 | 131 | 90 | 90 (820) | 0 |

The product differs from it in these ways.

| Question | Options | What we do |
|---|---|---|
| Stalled cuts are found gate by gate. Each bond's totals let 60 false claims through, and sixteen stretches 3. Where are the gates' cuts kept? | A list in each site grows without bound. A gate could work out what 16 times the threshold would cut of its own state, but the coarser run has long lost those states, so that would overrate its cut | 60 sums in each site, by layer modulo 60, read at the 16 checks. That is exact up to 960 layers |
| Which chains join them? | The leader would need the program | Any chain that moves one bond a layer. That is more cautious |
| Do cuts far from the value count? | The prototype took the whole chain's | Only those in its light cone, and the square of any other, for a lost branch. One qubit far from a scrambler no longer waits for that |
| The weak gates are the user's, but readers fuse as they go | Reading without fusing changed the program's bits, so a command of release 0.3 no longer found its job | Each batch is tallied before it is fused. Angles are added over the whole circuit and not along chains, which is more cautious |
| A saved state | Two buried pairs, made before the save, were claimed at 1.2 and 1.7 tolerances | With a start state, any weak pair may be there |
| A value whose error is nearly the worst case | A frozen link was claimed at 1.8: its error fell as the power 0.2, and the fit to three rungs said 0.5 | A value that has moved by a quarter of what the cuts allow gets their worst. Quenches move by a fiftieth |
| The cap binds | The thresholds' ratio then overrates the progress | The ratio of the cuts, and a partner with smaller bonds |

## Members and repeats

A member's settings never change, so a rung's number holds its threshold, its drift and its cap. A job that is asked for more walks the path of a new one, and so has the reference's bits. With a larger limit it repeats the rungs whose caps were at the old one, which cost far less than the next.
One that is asked for less keeps its own rungs. We first dropped those beyond a lower limit, but that replaced a finished result with a worse one, which the simulator's owner found at once.

## How far to leap

A step halves the threshold, and costs about 1.3 times more. The first leaps were at most 6 steps, aimed with the power 0.5. On `grid` at bond 1,400 that went 3, 4 and 3 steps at the end, missed once by a little, and took 191 s of gates where the cap took about 80.
The power that is fitted there is 0.37 to 0.47. So the forecast now takes 0.44, and a last leap may have 8 steps.

A first rung at cap 32 would be shared by more limits, but its cost says nothing of the next rung's: a leap from it went straight to a rung that took a quarter of the climb. The first cap is now 352, which the first threshold cannot fill.

## When the limit binds

A series that outgrows its limit is still right at its early points, and a researcher wants to know up to which. On [a Hubbard quench](../testing/hubbard-quench.md) we found three faults.

| Fault | What we do |
|---|---|
| The ratio of the rungs, the exponent and the cuts were those of the end, where all rungs had lost everything. So each early point got its worst case | Each point is judged as if the circuit ended there |
| Two rungs or more ran at the limit, and the last was compared with a far coarser one, since a partner needs smaller bonds | Rungs stay at half the limit until the next may meet the tolerance, or the cap makes most cuts before the first point that will miss |
| Against a partner of half the cap, cuts had to shrink as the *thresholds* did, and so all counted as stalled | They must shrink as the losses' ratio says, and at least as for a sixteenth of the threshold |

Each cell is the last layer that meets 0.01, and the CPU seconds of all rungs on a busy host. Five layers are 0.4 in time.

| Sites, limit | Before | Points judged alone, and the stalled cuts | ... and half the limit | The true error meets it up to |
|---|---|---|---|---|
| 12, 512 | 25, 2.4 | 25, 2.4 | 30, 1.7 | 45 |
| 12, 1,024 | 20, 3.5 | 30, 3.5 | 35, 4.0 | 55 |
| 14, 1,500 | 30, 7.2 | 35, 7.2 | 40, 5.0 | 50, the end |
| 20 at U = 0, 700 | 20, 1.8 | 20, 1.8 | 30, 3.2 | 40 |
| 20 at U = 0, 2,048 | 35, 24 | 35, 24 | 40, 14 | 45 |

Once the cap binds, estimates are 20 to 100 times the error, which costs one to four points. We left that.

- We first found the point that will miss by the rung's own estimates. Those of a rung at half the limit are poor, as its partner is coarse, so it ran up to four times. Its cuts say it better.
- `tolerance_met_until` was first worked out from the estimates that are shown. The first search with series found that false, by 1.03, where a raised cutoff made all cuts. It now goes by the very rule of `tolerance_met`.

## The second stage

Whole climbs to bars of 1e-3, by thresholds and with their first stage, against release 0.3 by caps. These are CPU seconds of `bondchain reference` on a busy host, once each, on shortened quenches.

| Quench | Thresholds (last bond) | Caps (last bond) |
|---|---|---|
| `ising` | 2.3 (164) | 2.7 (176) |
| `kicked` | 4.8 (345) | 6.6 (352) |
| `tilted` | 4.5 (288) | 5.9 (280) |
| `xxz` | 2.4 (573) | 2.5 (464) |
| `hubbard` | 10.7 (1,977) | 16.9 (1,488) |

We had expected the bars, which add every cut's amplitude, to favour a cap that cuts only late. They do not, so the search in the cap is gone. A climb that release 0.3 began doubles its cap.
With `--trust estimate` and three quarters of the steps, the same comparison gave 4.4 s against 32 (`ising`), 3.8 against 13 (`xxz`) and 5.8 against 87 (`hubbard`). Small steps can be slower than before: 300 steps of 0.01 on 60 qubits took 23 s against 12, in six rungs of bond 45 or less, whose time is not in their bonds.

## Why weak links and impurities crawl

It is the spectrum, and not the rule. Each particle that meets a weak link passes or not, so a few bonds get a nearly *flat* spectrum of 2ⁿ states. A threshold then keeps as many as can pass it, which is the most for its cost, and still cuts much.

| `impurity`, 48 qubits, 38 steps | 1.6e-3 | 1e-4 | 6.3e-6 | 9.8e-8 |
|---|---|---|---|---|
| Largest bond | 212 | 511 | 1,199 | 2,048, the limit |
| Worst error | 0.44 | 0.33 | 0.22 | 0.12 |

The bond grows as the power 0.31 of the threshold, of at most a third, and the error falls as the power 0.13. So a sixteenth of the threshold costs 4 to 8 times more and gains a third, where a quench pays 3 times and gains fourfold. The largest cut still had an amplitude of 0.2.
The prototype also took one short step at a time while stalled cuts decided, as they then do. We leap by the whole error. We did not measure what a cap costs on these circuits.

## False claims of the product

`python -m benchmarks.calibration.climbs --dear` switches the fifth condition off, so that small circuits test the rule of large ones. Half of its seeds are read locally, a third have a limit that binds, and a fifth of the small ones start from a saved state.

| Families | Circuits (out of time) | With single precision | Claims | False | Worst error, in tolerances | ... in bars |
|---|---|---|---|---|---|---|
| 28 of traps, seeds from 100 | 280 (5) | 100 | 382 | 0 | 0.92 | 1.00 |
| 71 hard and everyday, shortened, seeds from 200 | 426 (52) | 190 | 480 | 1 | 1.18 | 0.12 |
| 4 of disguised pairs | 40 | 36 | 59 | 2 | 1.29 | 0.23 |
| 2 of tuned masks | 20 (1) | 0 | 27 | 14 | 450 | 0.99 |

The false claim among the families was a sum of 31 pairs that stood still between two rungs. The probes' change had counted only once, for the largest coefficient. It now adds up as the terms do, which mends that circuit. The table was not made again after that.

A search by a model that had written none of this then found two more.

- **Distant pairs under small steps.** The error of `Y10 Y15` in an ordinary Ising quench fell as the power 0.2 to 0.3, and the neighbouring Paulis' as 0.45. Six of 58 such circuits made a false claim, of up to 1.28 tolerances. Strings whose ends are more than two sites apart now take a power of at most 0.3. In 30 new circuits the worst error was then 0.57 estimates.
- **A ring that a very weak bond closes.** All three rungs lost its whole signal, at 1.23 tolerances. The same change mends that circuit. Weak turns that add up still count for at most twice the largest cut, since counting them all would make every circuit with random angles or a ramp climb much further.

## What a climb costs

These are single runs on a busy host, and none is from a quiet one. Climbs went to 1e-3 by the estimates, on the quenches of `benchmarks.threshold`, before the longer last leap. The caps' times are those of [the threshold's table](../gate/threshold.md#what-it-gains), on another seed and at errors of 5e-4 to 1.7e-3, so the quotients are rough.

| Quench | Gates of the climb, s | ... of the cap | Error | Median estimate ÷ error |
|---|---|---|---|---|
| `hot_spot` | 18 | 38 | 1.7e-4 | 210 |
| `hubbard` | 56 | 79 | 1.7e-4 | 39 |
| `ising` | 152 | 141 | 1.8e-4 | 21 |
| `kicked` | 204 | 112 | not known | |
| `grid` | 191 | 78 | 6.4e-5 | 108 |

[A quiet host](../gate/threshold.md#on-a-quiet-host) then gave 1.2 times the cap's time, and up to 2.9. We recorded every step of 17 quenches and 24 small circuits, and tried rules on those.

A climb cost 6.9 times the one run whose *true* error meets the tolerance. The largest estimate is about 5 times the largest error, which is 3.6 of that. Earlier rungs and overshooting are the rest.

| Tried | Result | Kept |
|---|---|---|
| Some 1,300 settings of the leaps | The best gain 7%, so the search is near its limit. The power 0.5, and leaps of 8 on the way, have that | yes |
| A gap of 5 steps between partners. At 4, single cuts of `grid` stall by chance, for up to 13 errors | No gain in the mean | no |
| Fewer Paulis around a value, or half their change. We had blamed those for the loose median | It fell by a tenth to a third, and `hubbard` had errors of 1.4 estimates. The drift and the heaviest state make the median | no |
| A smaller factor than 2.5 | Not tried: the tightest estimates are 1.4 errors | no |
| A quarter of the drift's worst case. In states of 10 and 13 qubits that were built for it, single precision did at most 0.07 of that | By the powers, 14% less time at 1e-3 | up to 25 sites |

The two that we kept gained 9% on the recordings. One quiet seed at 4bde080c, 1772895133, gave 0.88 times the cap's time: 1.1, 1.4, 0.57, 0.52, 0.93, 0.89, 1.3 and 0.77, in the order of that table. Its median estimates were 35 errors, and 34 for sums.
After those changes, 504 traps made 759 claims and 450 other circuits 636, a third of them with a series. None was false. The tuned masks still fool it.

**Two things were wrong in that,** as a search by a model that had written none of it showed.

- The drift adds up over the bonds of a cat state, by 0.006 of the worst case for each. So estimates now count 0.01 for each site, and all of it from 100 on.
- A distant pair in ten small steps was wrong in three rungs alike, by 4 times the heaviest dropped state. The old leaps made 1 false claim in 70 there, and the new ones 5. Such a string now counts 8 times that state if any gate's angle is below 1/8, and the worst error is 0.48 tolerances. 168 new traps then made 237 claims, and none was false.

**Against release 0.3's `--trust estimate` there is no quiet figure.** A call with `--race 420` printed no row in 700 s. Aer held the interpreter's lock while it solved, and so stalled the benchmark's threads. That probably explains the earlier call with three seeds too. It now has its own process.
On a busy core, from the file to the answer, `xxz` took 8.3 CPU seconds against 60, `hot_spot` 22 against over 333, and 300 small steps on 60 qubits 6.3 against 7.0.

[The figures of that time](../testing/figures-before-0.4.md#one-core-at-equal-error) have the times of other simulators. A third seed ran out of time, and 15 s was too low a limit for two of the circuits.

## After the mends for drift and distant pairs

These are two new seeds of `benchmarks.threshold` at 6a46dc81, against release 0.3 on a quiet host. Each cell has the geometric mean of the eight quenches, and the worst.

| Seed | Gain of one run | Climb over the capped run | Estimate over error | ... of sums |
|---|---|---|---|---|
| 40311 | 4.45, 3.2 | 1.26, 2.9 | 36, 125 | 30, 277 |
| 40312 | 5.07, 3.6 | 1.24, 2.6 | 36, 92 | 43, 874 |

So the 0.88 of one seed at 4bde080c did not come again. We do not know whether that was the seed's luck or the two mends' cost. `square` and `grid` are the worst, and their climbs end 10 to 25 times below the tolerance.

## Distant strings at middling steps

We looked whether distant strings could do without their low power where steps are not small, as that is what `square` pays for. They cannot: in 94 Ising quenches on 16 qubits with angles of 0.26 to 0.45, five then had a pair outside its estimate, by up to 1.3.

The same scan found that **the rule was already wrong there.** We drew 289 quenches (hopping, Ising, tilted Ising and XXZ, on 14 to 36 qubits, with angles of 0.07 to 0.6), each with 50 near strings and 190 distant ones, and judged every triple of rungs.
A distant pair's error can stand still over 8 steps, at up to 3.4 times the heaviest dropped state. That counted 8 times only if some angle was below 1/8, so the worst circuits lay just above that.
Each cell has the worst error in estimates, and in brackets the circuits with one above 1. Circuits with an angle below 1/8 count 8 times in every column.

| Last leap | Near strings | Distant, with the heaviest state once | Twice | 4 times | 8 times |
|---|---|---|---|---|---|
| 4 | 0.45 | 1.05 (1) | 0.76 | 0.63 | 0.31 |
| 8 | 0.58 | 3.39 (11) | 1.69 (4) | 0.85 | 0.57 |
| 10 | 0.72 | 2.78 (21) | 1.49 (7) | 0.89 | 0.48 |

The excess falls about as the angle grows: in 78 more circuits with larger angles it went from 1.8 to 0.9. So the state now counts 1.5 times over the least angle, by octaves, and at most 8 times.
Eight for all would be simpler, but where that state decides, as in `tilted`, it would take about 9 more steps.

## Where the worst climbs lose their time

We recorded every step of 16 quenches, of which 7 are the benchmark's at seed 40311, and replayed climbs to 12 tolerances on each. Seconds are of single runs on a busy host.

| Quench | Its steps to 1e-3 | Seconds of the last three | Why |
|---|---|---|---|
| `grid` | 0, 5, 9, 17, 22, 24, 26 | 56, 92, 174 | It missed narrowly twice |
| `ising` | 0, 4, 8, 14, 22, 24, 26 | 55, 76, 119 | The same |
| `tilted` | 0, 4, 8, 16, 18 | 8, 72, 106 | It missed by under a tenth. The heaviest state is 10 times the error |
| `square` | 0, 5, 9, 17, 22 | 2, 19, 70 | No miss. Its pairs are distant in the chain's order, and their estimates are 11 times the worst error |

The second miss had one cause. A leap below 4 keeps the old partner, and with it the low exponent that was fitted, but was forecast with half the estimate. A long leap had the opposite fault: half an estimate that stalled cuts made was far too much.
So a leap now goes by the usual exponent alone, unless that needs fewer than 4 steps: then it goes by the whole estimate. The time is over that of the one run whose true error meets the tolerance, as the geometric mean and as the mean of each quench's worst.

| Forecast | Mean | Worst | Kept |
|---|---|---|---|
| As it was | 5.71 | 8.2 | |
| That change, with last leaps of 8: the mean of 40 settings | 5.35 | 7.7 | yes |
| ... of 9 | 5.13 | 7.3 | yes |
| ... of 10 | 5.03 | 7.0 | no: near strings came to 0.72 estimates |
| A model of the next rung's whole estimate, the best of 1,500 settings, on 15 of them | 4.9 | 6.3 | no: as good as the best simple one |
| Only no leap below 4, on 12 of them | 6% more | 8% more | no |
| Only an aim of 0.6 for 0.8, on those | the same | 3% less | no |

The product's own search, with the power 0.47 and the mend for distant strings, took 4.88 for 5.50 on every second of those tolerances, and 6.4 for 7.1 at worst. The settings were chosen on these same recordings.

**No forecast can bring `square` to 1.7 capped runs.** Its estimates first meet 1e-3 at step 21, with the best partner. That rung and the cheapest partners cost 6.7 times the run at step 15, whose true error meets it, and a cap costs 3.4 times that run. So 2.0 is the least.
**Nor can a forecast tighten the median.** The median value's error is far below that of the worst Pauli around it, which the first condition counts.

## Checks of those changes

| Check, on new seeds | Circuits (out of time) | Claims | False outside the tuned families | Worst error |
|---|---|---|---|---|
| `calibration.climbs --dear`, from 7000 | 630 (41) | 892 | 0 | 0.41 tolerances |
| `calibration.climbs`, from 8000 | 315 (26) | 326 | 0 | 0.78 tolerances |
| The scan of distant strings, with leaps of 4, 9 and 10 | 228 | | 0 | 0.77 estimates |

With `--dear`, three tuned families made 13 false claims, as many and as large as at 37afcbba.

**The new forecast has no quiet figure, and nor has the race.** `benchmarks.threshold --race 660` with two seeds printed no row within the 760 s that we allowed it.
Release 0.3's climbs queued for cores with all other runs, so the first row probably waited for one that began late. They now have cores of their own from the start.
