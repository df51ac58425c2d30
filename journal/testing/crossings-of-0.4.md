# Crossing the features of release 0.4

A model that wrote none of the code drew combinations of features, and ran them through Python, the commands and a cluster on one host. Exact answers came from its own state vectors, density matrices and free fermions.

## What it found

| Find | |
|---|---|
| `evolve`'s default step ignored how fast a drive changes. A Floquet drive was off by up to 2e-3, with no warning | [Fixed](../hamiltonians/steps.md#drives) |
| A short, strong pulse still leaves up to 2e-4 at the default step | Documented |
| A climb that ends at its second rung has the estimates of two caps. In 49 such climbs, 18 of 3,307 values were outside theirs, by up to 2.1, and other second rungs missed by up to 5.9. In 92 longer climbs, none of 5,464 was | Left: that is about the coverage which the manual states, and the worst case decides such a tolerance |
| One evolution on three qubits was off by 6 estimates, at an error below 3e-7 | Left |
| `State.read` raises a `TypeError` if it is given a `start_state` | Left |

## What held

| Trial | Count | Outcome |
|---|---|---|
| Caps, thresholds and tolerances, with series, tables, light cones, stages, saved states, bras, lists, sweeps, weighted sums and the `Estimator`, on 2 to 12 qubits | 874 | No value outside its bar, and no false claim. With only the cutoff cutting, all were within 3e-5 |
| The same on 14 to 16 qubits, with grids, fans and Hubbard's strings | 383 | Likewise, within 1e-4 |
| Odd combinations of options, with empty circuits, one qubit and the time 0 | 2,205 | 762 ran, and the others were refused with a message. 113 of the results also made a report |
| `evolve`, `ground_state`, `gradient`, the density method and noisy trajectories | 842 | No false claim. Ground states that converged had the lowest energy within reach |
| Evolutions with weak links, weak rings and fast fields | 76 | No false claim |
| 13 shapes of drive, after the fix | 154 | No false claim, and no value outside its bar |
| Monitored circuits, with each shot replayed from its outcomes | 536 | Means and entropies within 1e-4 of the replay's. 507 were repeated with recipes inside the kernel, and had the same bits |
| Shots with noise, feed-forward, truncation and up to 1,500 steps, and samples of unitary circuits | 198 | The bits of 37afcbba |
| Series of up to 150 points | 214 | Within their bars. 198 were repeated on 2 to 4 nodes that send pieces together, and the 147 without a tolerance were compared to the bit |
| Interrupts of trajectories, series and samples, on 1 and 8 threads | 57 | Each ended the call within 0.2 s, and the next call had the same bits |
| One key that is asked for three tolerances or limits, with kills, suspensions and `accept` | 22 | No false claim. The 8 that were only asked for more had the reference's bits. 3 asked for estimates after finished bars, and were refused |

**A chain's shared drift.** 50 jobs on 30 to 69 qubits, all with gates in single precision, gave equal results in `reference`, on two threads and on three nodes.
They had light cones, lists, stages, reordered qubits, shots with sorted copies, tolerances and kills. One job of 120 qubits at bond 600 had the reference's digest with 39 lent tasks.

## Distant strings

Each circuit climbed with 100 to 300 strings. One that came near its estimate was asked for again alone, with tolerances just below its error. `CHEAP_S` was 0, but for the second row.

| Circuits | Rule | Count | False claims | Worst error from the third rung on, in estimates |
|---|---|---|---|---|
| Ten models on 10 to 14 qubits, with steps of 0.002 to 0.45 | 37afcbba | 852 | 0 | 1.12 |
| Free fermions on 24 to 63 qubits, with and without a series | 37afcbba | 257 | 0 | not told apart |
| The first row's models, with new seeds | 34ad7d61 | 167 | 0 | 0.77 |
| Angles just above 1/4, 1/2 and 1, or near π/2 | 34ad7d61 | 222, and 193 of free fermions | 0 | 0.86 |
| Small steps that are written with three CNOTs, so that no gate is weak | 34ad7d61 | 92 | 0 | 0.71 |

We expected the last row to fool the rule, which looks for the weakest gate. It does not, since fused gates are tallied too.

Two more climbs of the second row passed their limit of 100 s while they waited for this host's cluster. The host's load was then up to 130, and a third search slowed in the same minutes. Both later ended, in 18 s and 56 s. We did not prove that the load was the cause.

Not tried: bonds above 1,024, separate machines, cat states in single precision, and the density method on more than 7 qubits.
