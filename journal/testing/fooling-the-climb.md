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
