# Read local values from their own sites

## The problem

Every reading crossed the chain, in Python, and a site could not go on until its stretch had been crossed. All Z at every layer of
1,500 × 200 took 15 to 23 times as long as the gates. [Guessing at the boundaries of stretches](stretches.md) made a traversal parallel,
but it cost an allowance, a term in the bars and [a bug](../bugs/results/mismatches-add-up-in-a-cat-state.md).

## The design

A value is read from its own sites, with the Schmidt values on their left, as TeNPy and Aer do (`readout/local.py`, `kernel/local.c`).
One qubit costs χ² by blocks, and a pair one product of its two sites. No message passes between nodes, but for the few sites of a string that spans two.

**A run is read in one way.** A difference of a local value and a traversed one was up to 60 times worse than either, because each reading's errors
cancel only among themselves. `reads_locally` in `readout/plan.py` decides from the header and the request, so every node and the reference agree.
A traversal is now always exact, and the guessing is gone.

## A profile that adds up

Read plainly, single qubits do not add up to a conserved charge: a cut changes the weights of a bond's sectors, and the bonds beside it do not learn of that.
Each site does say how likely each block is, given the sector on one side. We chain those chances along the sites, as a Markov chain, and weigh each qubit's blocks by the result.
The charges add up along any path through the blocks, so the means do too. No charge has to be named, and it costs a few numbers for each block.

The error of the sums of Z from the left end, over that of a traversal, in the three worst of 24 families:

| Family | Plain | Chained from the left | Mean of both ends (kept) |
|---|---|---|---|
| chiral hopping | 5.63 | 1.24 | 0.87 |
| quasiperiodic | 2.57 | 0.81 | 0.80 |
| colliding clouds | 2.63 | 1.00 | 0.85 |

Tried and dropped:

- **Differences of the bonds' mean charges** add up too, but in a long cat state they were about 50 times worse for one qubit.
- **A chain from one end** made connected correlations, whose pairs are read plainly, up to 1.53 times worse than a traversal's. With both ends it is 1.16.

How far the chain shifts a qubit is a probe, which the bars and the estimates count. If the compiler finds no symmetry there are no blocks, and nothing adds up.

## Accuracy

`python -m benchmarks.calibration.readings` reads each family in both ways, at caps of 8 to 64, against exact answers. [The docs](../../docs/accuracy.md#local-readings) have the table.

### Anchors

With the two chains alone, `link_between_unlike_leads` had 1.31 times the traversal's error for one qubit, and the limit is 1.25. One bond there discards 0.3 to 0.5, again and again.
That moves weight between its sectors, which only the sites beside it know, and a chain from either end overrules them. Any mixture of paths adds up, so we tried chains that begin elsewhere.
These are the 56 families with a count or a cat state, replayed from their recorded blocks:

| The chains begin | Geometric mean | That family | Sums over a region: mean, worst |
|---|---|---|---|
| Nowhere: plain | 0.81 | 1.03 | 0.88, 6.75 |
| At both ends | 0.78 | 1.31 | 0.64, 1.13 |
| At every site alike | 0.82 | 1.25 | 0.75, 1.12 |
| Where neighbours disagree | 0.81 | 1.21 | 0.74, 1.13 |
| By the discarded weight ε | 0.82 | 1.00 | 0.77, 1.12 |
| At the ends, and with 0.3 ε | 0.81 | 1.16 | 0.73, 1.12 |
| **At the ends, and with 0.3 ε²** | 0.78 | 1.11 | 0.66, 1.12 |
| ... with 0.1 ε², or with ε² | 0.78, 0.79 | 1.18, 1.05 | 0.65, 0.68; 1.12 |

A chain from the cuts gives the truncated state's values, and so the traversal's error, which is worse nearly everywhere else. The square confines it to bonds that have lost much.

## A series

- **The native loop keeps what a reading needs.** When a gate replaces a site that has reached a reading's layer, the loop keeps the old value (`OldValue` in `kernel/batch.c`). So no site stops for a reading.
  One native call reads all the views that have gathered, and one task takes several steps.
- **Single qubits are read there and then.** If a series has more than 32 readings, and none before the last needs a pair or a spectrum, the loop reads the old value itself, and Python gets a few rows of bytes for each layer.
  That spares Python about 5 µs for each site and point. Its time counts as that of the gates.
- **Points share files.** In a series of more than 32 readings, consecutive points that come within 0.15 s of the last write share one (`protocol/node/points.py`). The ledger still lists each point.
- **Sites may be up to 1,024 readings ahead** of the last saved point, because a local reading holds a few numbers and no sites.

Seconds through Python, on four cores of a **busy machine**. So the ratios are rough.

| Run | Last point alone | Series |
|---|---|---|
| 1,500 × 200 at cap 2, all Z at every layer | 4.0 | 6.9 |
| The same at cap 16 | 6.3 | 11.5 |
| 1,500 × 4,002 at cap 2, at every second layer. No process had over 0.41 GiB | 18 | 55 |
| 600 × 60 at cap 64, at every second layer | 8.2 | 10.2, or 14.9 with error bars |
| 2,000 points of 20 qubits, for which Aer took 2.4 | 2.8 | 4.3 |

The loop [now reads pairs too](series-in-the-loop.md), in a series of any length.

## What the guessing was worth

Nothing on one host. Processor seconds of the last reading of all Z, on the same busy machine:

| Lab's circuit | Guessed | Exact traversal | Local |
|---|---|---|---|
| 1,500 × 200, cap 16 | 0.2 | 0.1 | 0.0 |
| 1,500 × 40, cap 96 | 9.9 | 1.9 | 0.2 |
| 400 × 16, cap 256 | 47 | 9.3 | 0.2 |

An exact traversal has only two sites under way, though. So a traversed run on many machines waits for it again, as [it once did for 190 s](stretches.md#the-problem).
Large environments with a charge have since come to go [sector by sector](spread-sites.md#traversals-sectors).

## On a quiet host

Seconds on 32 cores, three runs in turn with 1ff255f4. [The figures of that time](../testing/figures-before-0.4.md#a-series) have the series at caps 16 and 64.

| Job | 1ff255f4 | Now |
|---|---|---|
| 1,500 × 40 at cap 96, the last point (now: bf396372) | 9.8, 9.5, 9.0 | 5.1, 4.7, 4.9 |
| ... with `exact_readout` | 5.9, 5.3, 4.9 | 5.5, 5.2, 5.3 |
| 400 × 16 at cap 256, the last point | 8.3, 7.5, 7.0 | 4.5, 4.5, 4.4 |
| ... with `exact_readout` | 6.6, 6.1, 5.8 | 5.9, 5.8, 5.6 |
| 1,500 × 200 at cap 2, the last point (now: 33e31a85) | | 2.5, 2.0, 2.3, of which 0.6 is the file's first reading |
| ... at every layer | | 5.3, 3.9, 4.3 |
| `small/disordered` | 33.5, 30.8, 25.8 | 32.9, 30.6, 26.8 |
| ... its gates | 27.1, 24.7, 20.5 | 28.0, 25.6, 22.0 |

**The ratios from four cores were too kind.** With 32 the gates take a third of a second, and the series adds 2 to 4 s, although its readings count only 0.8 s of CPU time. [The rest](series-in-the-loop.md) was traced later.
The gates of `small/disordered` took 3 to 7% longer in each round. At bf396372, before checkpoints became more frequent, they did not: 25.3, 20.8 and 20.4 s against 21.9, 21.6 and 20.9. That is within the host's noise, but the new interval is the suspect.

With two charges on 52 qubits at bond 4,096, on 32 nodes with links of 1 Gbit/s, the reading took 0.3, 0.5 and 0.2 s at 1bc5997d, and 7.4, 6.1 and 6.3 s at 1ff255f4. That is 1% of the job, for 14%.
The jobs took 41.2, 41.3 and 39.2 s against 49.8, 47.5 and 46.0, with one digest. So the reading is all of that gain, and the more frequent checkpoints cost nothing that shows.

## In one table

The error of local readings over that of a traversal, in 126 families with exact answers, at caps of 8 to 64:

| | One qubit | Pairs | Strings | Sums | Z summed over a region |
|---|---|---|---|---|---|
| Geometric mean | 0.79 | 0.86 | 0.89 | 0.79 | 0.68 |
| Median | 0.96 | 0.97 | 0.98 | 0.94 | 0.92 |
| Worst family | 1.18 | 1.03 | 1.27 | 2.11 | 1.12 |

## The equations that keep a charge

In a truncated state, neighbouring bonds disagree a little on the weights of their sectors, so single qubits would not add up to a conserved charge. Let $w_i(l, s, r)$ be the weight of the block of $\Lambda_i B_i$
between the sectors $l$ and $r$. These weights make a Markov chain, along which charges add up exactly:

```math
p_{i+1}(r) = \sum_{l, s} p_i(l) \, \frac{w_i(l, s, r)}{\sum_{s', r'} w_i(l, s', r')}
```

A qubit's density matrix weighs each block by the mean of its terms in this chain and in the one from the right.
A chain also runs both ways from each site, and counts with 0.3 times the square of the weight that its bond has discarded. *Code:* `readout/local.py` and `mps/kernel/local.c`.
