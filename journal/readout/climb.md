# A tolerance climbs in the threshold

**The problem.** A climb in the cap, held to the worst case, cost 4 to 260 times the cheapest run that met the tolerance, and ended with errors a thousand times below it. [tolerance.md](tolerance.md) has that design.
A [threshold](../gate/threshold.md) reaches an error about five times sooner than a cap, and the error goes as its root, so a climb in it can forecast where it will end.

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
