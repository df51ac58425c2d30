# Why a climb's estimates stalled

**The problem.** Given twice the cap that is enough, a climb by estimates took up to 9 capped runs, and then called its tolerance not met at an error 50 to 100 times below it. [climb.md](climb.md) has the rule that this changes.

We recorded the rungs of a ramp on 96 qubits, a lattice of 6 x 6 and ten families of [long_families.py](../../benchmarks/calibration/long_families.py), and printed each term of each estimate. Figures are in tolerances.

| Term | Where | It was | The error | Does its reason hold? |
|---|---|---|---|---|
| Weak gates that repeat | The ramp | 29 | 0.24 | No. Its first gates were held against the largest cut, which comes 500 layers later |
| The same | A disordered chain, in which one field is 0.003 | 210 | 0.28 | No. That field makes no pair |
| The change, once the cap makes 5% of the cuts | The lattice | 4.0, up from 1.3 | 0.04, down from 0.09 | No. The cuts were taken to go as the root of the threshold, but go as its power 0.3 |
| Stalled cuts, after a leap of 4 | Small steps, the ramp, a ring | 4 to 125 | 0.05 to 0.6 | In part. Single cuts scatter, and the worst chain of gates collects all that did not shrink |
| The heaviest state, 8 times for a distant string | A routed grid | 4.8 at any threshold | 0.02 | Only on narrow bonds |

## What we changed

The quarter for a stall, and the rule for fields that keep the count of ones, [were undone since](../bugs/error-bars/narrower-estimates-missed-an-echo.md). The figures here are with both.

- **A ramp counts as its strongest gates.** The compiler knows one by its octaves: a few gates in the weakest, and more in each stronger one, with no jump. Each pair of qubits is judged by itself, so a weak link beside a ramp still counts, and so does a power law.
- **A weak field does not count** if it is the tail of disorder, or if all gates on its qubit keep the count of ones. Where strong gates turn it into a weak pair, the innermost fuse into one, and that counts.
- **The power of the cuts is fitted** to the two coarser rungs, between 1/4 and 1/2. It turns a capped rung's cuts into a threshold.
- **Rungs are held at three quarters of the limit,** not at half, once no value is off by a quarter. A wider rung that no cap binds may be the partner too, if it has cut twice as much. Stalls are then still judged from the narrower one.
- **A stall that a leap of 8 would not show counts a quarter,** unless both rungs cut the same to 5%. So a short leap counts at least what the usual long one does.
- **The heaviest state repeats in full only on bonds of up to 64,** and once from 512 on.
- **A climb ends** once a second rung at the limit has gained under a tenth.

In 360 quenches and lattices with distant strings, counting that state only once left errors of up to 1.38 estimates at bonds below 16, 0.91 up to 127, and 0.65 beyond.

## What we tried and left

These are replays of the twelve circuits, at five tolerances each. The time is over that of the capped run. They had a part in every choice.

| | Mean | Geometric mean | Not met, of 60 |
|---|---|---|---|
| The first terms mended, with rungs held at half | 2.55 | 1.57 | 7 |
| ... at three quarters | 2.18 | 1.43 | 4 |
| ... with the nearer partner, and the end at the limit | 1.98 | 1.34 | 2 |
| An aim of 0.65 for 0.8 | 1.98 | 1.37 | 2 |
| Last leaps of 10 | 1.98 | 1.30 | 4 |
| A doubtful stall counts a quarter, not nothing | 2.04 | 1.41 | 3 |
| ... in full, as before | 2.12 | 1.51 | 4 |

- With all of it, and stalls judged from the narrower rung, the last figures are 1.99, 1.40 and 2.
- Three quarters for every climb made a Hubbard series that outgrows its limit run twice at that limit.
- We first let a doubtful stall count nothing. In two new traps, errors then came to 0.98 and 1.35 estimates, from 0.04 and 0.10. With a quarter they are 0.14 and 0.32. In full, the long ramp missed a tolerance of 3e-3 that it meets at 1e-3.
- We thought of noting when each weak gate comes, and holding it against the cuts of that time. But a reader's gates have no layers, and a pair may be dropped long after it was made.

## On families that had no part in it

`python -m benchmarks.calibration.costs --held-out --seed 7`, once, on a busy host. Only their sizes were chosen, by the capped runs. Each pair is 71eedc1b's, and then today's.

| Family | Seconds at the cap | Met | Climb ÷ cap | Largest estimate ÷ largest error |
|---|---|---|---|---|
| `pump` | 5.8 | yes, yes | 1.84, 1.14 | 20, 6 |
| `triangular` | 6.7 | yes, yes | 2.66, 1.71 | 33, 11 |
| `hubbard` | 2.7 | yes, yes | 2.80, 1.89 | 44, 11 |
| `heisenberg_ladder` | 4.3 | yes, yes | 0.97, 0.90 | 4, 4 |
| `kitaev` | 4.1 | yes, yes | 0.67, 0.66 | 9, 9 |
| `domain_wall` | 3.6 | yes, yes | 2.96, **4.26** | 12, 7 |
| `graph_anneal`, to 5e-6 | 0.1 | **no, no** | 6.56, **7.03** | 143, 143 |
| Mean | | | 2.64, 2.51 | |
| ... without the last | | | 1.98, 1.76 | |

So the aim of 1.5 in the mean, and 3 in each, **is missed.** The ramp on 96 qubits now takes 0.1 capped runs. The lattice takes about 2 and meets its tolerance, where it took 8.9 and did not.

**With those two changes undone,** the same command gives 1.19, 1.63, 1.79, 0.92, 0.68, 2.95 and 6.26, and a mean of 2.20, or 1.53 without the last. The lattice takes 1.9 and is met.
**But the ramp on 96 qubits is again not met,** after 2.0 capped runs and at an error of 1e-5 for 1e-3. Either change alone would meet it: the rule for fields in 0.1 capped runs, and the quarter in 1.6. We kept the safer claims.

## Is any claim less safe?

| Check, on new seeds | Found |
|---|---|
| `calibration.climbs --dear`: 113 families, 339 circuits, of which 23 ran out of time | 425 claims. Four were false, all in tuned families |
| The same for 19 traps against a climb, 10 seeds each, while doubtful stalls counted nothing | None was false |
| Every triple of rungs of 36 traps, 8 seeds each, likewise: triples with a value outside its estimate, of 2,756 | 4, for 3 before |
| The same of the hard and everyday families, one seed each, of 825 | 1, by 1.73, as before. Of the 127 whose cap binds, the worst was at 0.72 |

Three of those false claims are the tuned mask's, as before. The fourth was new: the heaviest state then repeated in full only up to bond 32, and 2 of 40 disguised pairs fooled that. With 64 none of 140 does, as before. The replays and these checks were made with 32. With 64, a routed grid may miss a tolerance below twice the cap's error.

Four new traps try the gates that no longer count. Two of them have a rung outside its estimate under the old rule too, though no climb has claimed one. `ramped_resonance` is off by 2.2 estimates after a leap of 8. In `weak_fields`, an echo, one triple was off by 1.12, and **is now off by 1.56,** since its stall is a doubtful one.

## What is left

- **A run that holds its bonds** suits a cap far better than a threshold. In `mass_ramp` the threshold has 100 times the cap's error at the same bond. Such climbs take 3 to 9 capped runs, and at tolerances below twice the cap's error may not meet them.
- **A capped run of under a second.** Until the rungs have done a second of work, the worst case must meet the tolerance. That costs 4 to 7 such runs.
- **A narrow miss** still costs another rung, and about doubles the time.
- **A ladder's estimate in a deep routed circuit** stops at what the cutoff may have taken. On an anneal on a ring, caps 48 and 96 give 6.2e-6 for an error of 7.8e-9, which is the cutoff's too. A cutoff of 1e-20 gives 1.1e-7 for 3.3e-10. No cap can show that loss, so we left it.

## Many points in time

Six spins at 401 times took 29 to 39 s, of which judging was three quarters. It now takes 10 to 13 s, against 0.3 s without a tolerance.
Losses that travel are worked out only for the bars. A small climb keeps each rung's errors, and judges only the last again. With 64 points or more and bonds of at most 16, the first leaps are long too.
For all tiny bonds, that last change gained next to nothing. What is left is Python's overhead, about 3 ms for each point of each rung.
