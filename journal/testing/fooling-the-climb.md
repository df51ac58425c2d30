# Fooling the climb

The [climb's estimates](../readout/climb.md) had been tried on the circuits that shaped their rule. This check used 25 families that were written afterwards, and had no part in the rule: weak links, barriers, echoes, state transfer, ramps, time crystals, cat states, probes in a bath, routed rings and grids, dipolar tails, Fourier transforms and small steps.
They have 10 to 47 qubits, and exact answers from state vectors or free fermions.

Each circuit climbed with a few hundred values. The one nearest to its estimate was then asked for alone, with a tolerance just below its error. Draws chose the reading, compensation, light cones, a series, a limit that binds, and the trust.
Most climbs had `CHEAP_S` at 0, so that small circuits went by the rule of large ones. A *claim* is a tolerance that was reported as met.

| Climbs | Claims | False | Worst error, in tolerances | ... in bars |
|---|---|---|---|---|
| All families, before the repairs | 944 | 5 | 1.23 | 0.86 |
| 58 quenches in small steps, aimed at distant pairs | 65 | 13 | 1.28 | |
| All families, after them, with 142 claims from saved states | 875 | 0 | 0.29 | 0.51 |

No value was outside its bar, and `--trust bars` made no false claim in 208.

## What fooled it

- **Two distant qubits under small steps.** An ordinary Ising quench of 500 qubits, with 111 steps of 0.0134, claimed 1e-4 for `Y10 Y15` at an error of 1.2e-4, with nothing patched. Such a pair's error falls as the threshold to the power 0.2 or 0.3. The power was fitted to neighbouring Paulis, whose errors fall faster, and a long leap then promised too much. Distant strings now get at most 0.3. In 80 new such quenches the worst error was 0.45 estimates, where it had been 1.31. The example takes two more rungs.
- **A localised ring that one weak bond closes.** The first three rungs lose the whole signal, which is 67 turns of 4.6e-5. The third rung's estimate was 2.7e-3 for an error of 3.4e-3, and is now 1.3e-2. Two repairs lie between those figures, and we did not try them apart: that power, and the reading of the cuts at every check. `tests/results/test_faint_signals.py` keeps the circuit.

A wrong guess: we expected that ring to miss without limit over more steps, as the tuned mask does. It did not, in 71 climbs of up to 1,000 steps.

## What still misses

`weighted_sum` was tried on 658 pairs of circuits that differ by one flip or one small turn, under caps, thresholds and tolerances.

| | Values | Outside their estimate | Worst error, in estimates | ... in bars |
|---|---|---|---|---|
| Differences and means of two runs | 20,395 | 30 | 4.2 | 0.10 |
| Sums within one run | 5,999 | 3 | 1.08 | 0.27 |

In the miss that we looked into, the two runs moved by 0.035 and 0.037 between the caps, while their errors were 0.025 and 0.019. The same test file keeps it. Its bar is withheld.
Local readings of single qubits had 0.99 times the error of a traversal in the geometric mean, and 1.25 times at worst.

## Time

These are single runs on a busy host, with one thread, a tolerance of 1e-3 and a limit of 256. They only say where to look.

- **Small steps can be slower than in 0.3.** Sixty qubits under 300 Ising steps of 0.01 took 23 s by estimates, in six rungs, where 0.3 took 12 s in three. The gates' kernel has about 3 s of that. Five other circuits were 1.7 to 13 times sooner, and one that ends at its limit took as long.
- **A limit that nearly suffices is dear.** A Heisenberg quench of 30 qubits ran five rungs at its limit of 128, and then missed 1e-2. Without the limit it met that in a third to a half of the time.

One process and 1, 3 and 4 nodes chose the same rungs and gave the same digest. So did an interrupt at the estimate, with a folder and without. A shared cluster's keys and `accept` were not tried.

## After each point was judged alone

A model that wrote none of the code then tried the [rules for a binding limit](../readout/climb.md#when-the-limit-binds), with 16 families of its own: quenches, small steps, echoes, revivals, bursts, weak links, ramps, time crystals and routed probes.
They have 10 to 14 qubits and a state vector, or 20 to 40 and free fermions. Draws chose a tolerance from 1e-6 to 0.1, a limit from 4 to 128, and a series at barriers or at odd layers. Most had `CHEAP_S` at 0, and values near their estimates were asked for again alone.
*Met* counts `tolerance_met`, and *until* the claims of `tolerance_met_until` beyond the first point, in climbs that missed.

| | Climbs | Met, by estimates | Until | Met, by bars | Until | False | Worst error, in tolerances | ... in bars |
|---|---|---|---|---|---|---|---|---|
| Series, with 103 claims after a saved state | 1,276 | 581 | 260 | 50 | 41 | 0 | 0.69 | 0.96 |
| `evolve`, lists, tables and light cones | 311 | 135 | 58 | 40 | 20 | 0 | 0.12 | 0.70 |

Two aimed attempts did make false claims, with nothing patched. The rules of 3ae8bab2 make both too, and the bars hold both.

- **Drift adds up over bonds, and the floor counts only the worst.** A cat state is dressed by five layers to fill single precision's registers, waits under ZZ turns, and is undone. Its phase is then off by about 0.012 of the drift of *all* bonds. With 4,000 qubits it claimed 4.5e-4 at an error of 6.9e-4, which three rungs shared. That a quarter of the drift counts changed its estimate by only a twentieth.
  A chain of more than 256 qubits now shares the drift of 256, which by that figure is at most 0.3 tolerances. The circuit then has no gate in single precision, and an error of 1e-12. We did not time what long chains lose. Summing the floor over a light cone instead would overrate that error eighty times.
  A threshold without a tolerance still allows each bond 1e-4, and left that circuit off by 6e-4, within its estimate.
- **A distant pair that has only begun to grow.** After ten XXZ steps of 1/120, `X3 Y8` is 8e-6. Three rungs from 1e-4 to 2.4e-8 were off by 8e-6, 9e-6 and 1.2e-5, while their cuts shrank, and the last one's estimate was 2.9e-6. It claimed 8e-6 once other qubits made the rungs dear.
  Of 70 nearby depths and tolerances, 5 were claimed falsely, by up to 1.37. With the earlier leaps it was 1, by 1.06. In 102 more such quenches, 6 had a value outside its estimate at some early point and rung, by up to 2.7, but none made a false claim: a later point kept the climb going.
  Such a string [now counts](../readout/climb.md#what-a-climb-costs) 8 times the heaviest dropped state. That was fitted to this circuit, and no search has tried it since. `tests/results/test_faint_signals.py` keeps the circuit.

The same check held 883 short series against the reference's loop, of which 354 were [read in passing](../../src/bondchain/readout/in_passing.py), on 1 to 16 threads. They had thresholds, start bits and states, barriers, shuffled qubits, idle sites, entropies and spectra, and 13 stopped below a fidelity.
All had the reference's bits in every field of the result but its times, origin and warnings, which were not compared. The 255 that were held against a state vector, with only the cutoff cutting, were within 4e-7.
