# Rules and commits in turn on the same machines

[short-runs.md](short-runs.md#on-1-to-24-machines) left two questions. Why was `disordered` slower on 24 machines than on 8, and than at f33ae77? And can a run
that needs a move get it sooner, without harm to the others?

We used three sets of virtual machines (AMD EPYC): **A** and **B**, each 24 of 8 cores, and 32 of one core. Each had one coordinator with SQLite, and circuits were compiled beforehand.
Variants took turns on one running cluster, through switches that we did not commit, on top of 7144b19. All figures are seconds of gates, one for each seed. No run restarted,
and all runs of a circuit at one commit gave the same bits.

## `disordered` had not become slower
| Set A, three seeds | Seconds of gates | The gates' CPU time | The critical path |
|---|---|---|---|
| f33ae77 | 5.96, 5.77, 7.20 | 422, 379, 377 | 3.02, 2.80, 2.86 |
| 7144b19 | 5.22, 5.76, 4.93 | 320, 285, 279 | 2.37, 2.24, 2.27 |

So the commit that once took 4.0 s is no faster on the same machines. The sets differ more than the commits do. On set B, with other seeds, the same code took 2.9 to 4.6 s,
and there **24 machines beat 8**: 2.88, 4.03, 3.38 against 4.15, 6.00, 4.78, both with the rule that we chose below. The machines that took 6.2 s are gone, so we cannot say what ailed them.

## Where the time goes
We traced three runs on set A, of 5.4 to 6.8 s. Two kept their first, even layout.

| Suspect | Found |
|---|---|
| Starting, and copying the program | Every node ran a gate within 0.2 s of the first. The program has 1.1 MB |
| Checkpoints | There were none, as the first is due after 10 s |
| The last reading | 0.2 to 0.3 s, which are not counted as gates |
| Lost packets | No machine resent more than 36 segments in all its runs until then |
| Uneven work | Gates took 25 to 34% of all cores' time. With even cuts, that was 9 to 65% by node. Moves evened it out, but did not raise it |
| **Crossings** | A message of sites took 3.5 to 4.4 ms at the median, 9 to 12 ms for one in ten, and 19 to 25 ms for one in a hundred. The links' measured delay was under 1 ms. The busiest cut carried 100 to 120 MB each way |
| Slow machines | The hosts withheld 78 s of core time from each of two machines, and at most 14 s from any other. Without those two, one seed went from 5.76 to 4.44 s, but another from 5.22 to 5.60 |

Our reading is this. The critical path takes 0.6 ms a layer, on any number of machines. Where a cut lies in a hot stretch, that path also waits for a crossing once in a swing.
A wait of 10 ms in 16 layers doubles it. Giving the stretch more machines narrows their ranges, and so their swings, and the gain is lost again. The planner expects about 6 ms, and no slow tail.

Wider swings should then help, and we tried two ways:

| | With | Without |
|---|---|---|
| Every swing 32, or the range's width if that is less. Set A, two seeds, with and without the two slow machines | 4.92, 5.66, 5.64, 4.20 | 5.12, 6.88, 5.82, 4.67 |
| The planner may choose swings as wide as a range, not 0.6 of it. Set B | 3.29, 3.72, 4.35, 3.92, 3.23, 3.66 | 2.88, 4.03, 3.38, 3.66, 3.84, 3.88 |
| ... `front` on 32 single cores | 3.25, 3.06, 2.94 | 2.92, 2.86, 3.07 |

The second shows no gain, so nothing was changed. The first won all four pairs, by 3 to 18%, but we did not repeat it on fresh seeds or other circuits. It also keeps the cuts in step,
which may be what helps. **That is the next thing to try.** On set B the run takes 2.2 times its bound, so the aim of 1.5 is still missed.

## Moving sooner
A run kept its first layout until it had lasted ten times a move's fixed price. Commit 7775b7f also counted the work that is left, divided by the cores. That helped `hotspot` on single cores,
and harmed the modelled `staircase`. Two changes to it keep the gain without the harm.

**The work that is left counts only for a move that is expected to halve the time.** When it counted for any move, `disordered` on set A moved up to a second sooner, and lost four pairs of five:
5.12, 6.88, 5.05, 5.82, 4.67 against 5.22, 5.76, 4.93, 5.60, 4.44. Such moves expect to save about a third. The first moves of `hotspot` expect far more.

**A layout is also judged by all the work that is left.** The staircase's work is a wave. A layout that fits it gave the last machine 683 sites, which the wave reached in under a second, so one move forced the next.
The program tells us that beforehand. A move is now charged for what it would lose over the rest of the run, up to the price of two more moves. With no such limit, a long run might not follow a wave at all.
Limits of 2, 4 and 100 gave the same in the model. For this sum, a bond that has had no gate is taken to cost as much as the others.

**Modelled** seconds, as means of four seeds, at 1.3 Gbit/s and a round trip of 1.2 ms:

| | `hotspot`, 100 layers, 32 single cores | `staircase`, 600 layers, 24 machines |
|---|---|---|
| The time so far | 4.15 | 6.34 |
| And the work left, for a great gain | 3.50 | 6.21 |
| **And the charge for later moves** | 3.50 | 5.49 |

**Measured:**

| | The time so far | **Both changes** | Even cuts |
|---|---|---|---|
| `hotspot`, 100 layers, 32 single cores | 3.28, 5.30, 3.56, 3.23, 3.32, 3.93 | 3.44, 2.80, 2.80, 2.63, 2.87, 2.50 | |
| `front`, 800 layers, 32 single cores | 3.17, 2.88, 3.22 | 2.92, 2.86, 3.07 | |
| `staircase`, set B | 4.40, 3.37, 3.40, 3.19, 3.28 | 2.87, 3.40, 3.42, 3.34, 3.41 | 3.74, 4.04, 3.54, 3.15, 2.55 |
| `disordered`, set B | 2.95, 4.61, 3.22, 3.50, 2.93, 4.00 | 2.88, 4.03, 3.38, 3.66, 3.84, 3.88 | |
| `regions`, set B | 8.37, 6.61, 3.20 | 8.56, 6.22, 2.68 | |
| `hotspot`, 80 layers, 8 of set B | 0.97, 1.38, 0.95 | 1.03, 1.38, 1.03 | |

`hotspot` on single cores first moves after 0.3 or 0.4 s in place of 1.3 or 1.4, and its median falls by 19%. The other differences are within the noise, which is large: even cuts alone span 2.55 to 4.04 s.
`disordered` won three pairs and lost three, with a median 12% higher and a mean 2% higher. In the last row no run moved. Nor did `windows` or `hotspot` on set A, with two seeds each, even when the work left counted for any move.

The charge for later moves has shown a clear gain only in the model. On machines, balancing still gains `staircase` nothing that we can measure.
