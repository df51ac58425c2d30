# Vain tries in single precision stay

A gate that is [tried in single precision](single-precision.md) and fails a check is done again in double. We looked for a rule that does not begin such tries, and changed nothing:
the one rule that keeps the successful tries gains under 3%.

All figures are local: CPU time inside gates, from single runs of the reference loop on one core of a busy EPYC (AVX-512). The kernel was that of 7a6028b3, with a log of each gate.

## The problem

[The traces of lending](../network/lending.md#on-32-cores) showed large Hubbard gates that failed at the last check, `are_weights_resolved`. Such a try costs about half of the gate in double precision, and a lent gate's rounds twice.
This is the share of all gate time that vain tries took. In brackets are the tries that failed, and those that stood.

| `benchmarks/quenches.py`, size `small` | Bond | Default tail, 1e-8 | `--tail 1e-5` |
|---|---|---|---|
| `hubbard` | 1,024 | no try | 7.3% (74, 0) |
| `grid` | 512 | no try | 4.4% (97, 1) |
| `hot_spot` | 512 | no try | 4.0% (171, 0) |
| `ising` | 256 | no try | 5.4% (120, 0) |
| `strong` | 256 | no try | no try |

| Other jobs | Bond | Share |
|---|---|---|
| `hubbard`, 40 qubits, default tail | 4,096 | 0.8% (6, 0) |
| ... 36 qubits, its first 314 s | 8,192 | 0.7% (3, 0) |
| `benchmarks.lending short_chain`, 10 layers | 4,096 | 6.3% (9, 0) |
| ... | 8,192 | 2.0% (3, 0) |
| `hot_region` | 2,048 and 4,096 | no try |
| `benchmarks/gate_cpu.py`: all nine jobs, on shorter chains | 64 to 1,024 | no try |
| The workload `hubbard`, which has repulsion, 32 qubits × 30 layers | 1,024 | 0.7% (11, 674) |
| `parity`, 32 × 44 | 256 | 7.8% (28, 87) |
| `ising`, 64 × 60 | 64 | 5.2% (85, 572) |
| `lab`, 32 × 24 | 128 | 0 (0, 145) |

So the waste is smaller than we had thought. After two misses, a bond tries only once in 32 gates of its site. Without that pause, vain tries took up to 30%.
The nine of the short chain at 4,096 failed at the last check. The twelve of the other three large Hubbard jobs failed sooner: they discarded too little, or did not fill the cap.

## Why the forecast and the check disagree

They ask different things. `may_suit_single` asks whether the cap will discard enough, and takes any weight above 1e-10 for resolved. [The check came later](../bugs/gates/single-precision-lost-a-little-more.md).
It asks that each kept weight is right to 3e-5 of itself, plus 5e-11.

In a failed try, a few weights of a component, mostly between 1e-7 and 1e-5, are off by 1e-10 to 5e-9. That is about 1e-8 of the heaviest weights, and 1 to 40 times the limit. So sorting the columns does not keep all the heavy states' rounding from the light ones.
We took the heaviest component of eight failed gates of each circuit through NumPy and LAPACK. Each figure is the median of the worst weight's error, over its limit.

| The Gram matrix | Its reduction | `hubbard`, tail 1e-5 | `ising`, tail 1e-5 | `parity` |
|---|---|---|---|---|
| Summed in single precision | Single | 3.4 | 16.7 | 4.5 |
| ... from the lightest rows | Single | 2.4 | 5.1 | 1.4 |
| Exact, and then rounded | Single | 2.1 | 4.3 | 2.3 |
| Summed in single precision | Double | 2.5 | 15.3 | 3.6 |
| ... from the lightest rows | Double | 0.3 | 1.1 | 0.3 |
| Exact, and then rounded | Double | 0.1 | 0.3 | 0.1 |

The sums and the reduction are each enough to fail the check. Whether a gate fails is thus decided by the largest of hundreds of roundings, which no cheap function of its inputs knows.

## Forecasts

We logged some 5,000 tries of 26 jobs, with no pause after misses, and scored 168 ratios of a heavy to a light Schmidt weight. The best that a gate can know beforehand is its bond's *steepness*: the eighth weight over the lightest weight plus 1.7e-6.
The lightest is that of the middle or the left bond, whichever is larger. Seven more jobs at caps of 512 to 4,096 were run afterwards.

| Tries that stood, at a steepness of | below 1,000 | up to 3,000 | up to 8,000 | more |
|---|---|---|---|---|
| The first jobs. Most of their tries are of free fermions | 87% | 46% | 24% | 9% |
| The later ones, mostly interacting | 100% | 86% | 86% | 65% |

**Steep spectra fail for free fermions, and mostly stand for interacting circuits.** Our benchmarks at large bonds are all free fermions, so a rule that was fitted to them would have slowed the circuits that users run.

Each rule below was replayed on those logs and on nine more, and not built. A try that stands is taken to save 0.85 of its own time. Gains are shares of a job's gate time in double precision.
The ten quenches are the short chain at 4,096, and the nine that try at all among the five kinds at tails of 1e-5 and 1e-3.

| A gate is not tried if it is steeper than 3,000, and | Mean gain on the ten quenches (range) | Worst loss on other circuits |
|---|---|---|
| always, with the middle bond's lightest weight alone | 4.8% (−0.4 to 8.6) | 16% on `fsim`, and 6% on `lab` |
| its bond has missed once | 3.8% (0.3 to 6.2) | 5.3% on `ising` at 512, and 3.4% on `fsim` at 2,048 |
| its bond has missed once at the last check | 3.5% (0.3 to 6.2) | 5.3% on `ising` at 512. It needs a new field in each site |
| its bond has missed twice | 2.4% (0.6 to 3.6) | 0.2% |

Only the last is safe. It gains 0.9% over all 34 jobs with tries, and can gain next to nothing at the default tail. That does not pay for one more fitted rule, and for other bits.

## Making the tries stand

That would gain far more, since a gate that stands takes half the time.

- **Summing from the lightest rows** (commit 2c1f257a), as mixed precision does. Tries that stood went from 204 to 259 on `ising` at cap 128, and from 39 to 52 on `parity` at 512.
  The Hubbard quenches, `hopping` and `echo` gained none. It changes the bits of most gates in single precision, and its cost to small gates was not timed, so it was taken out again.
- **Turning the heaviest columns apart first.** We guessed that those are nearly dependent, and that a small eigenproblem would grade them. In NumPy, with an eighth of the columns, the three medians above became 4.6, 6.9 and 1.9. So that is not the cause, or not all of it.
- **Not tried:** those sums, with the first and heaviest steps of the reduction in double precision. The table's fifth row is what that could reach at best, and [mixed precision](mixed-precision.md) has the parts. It would be a new route, with all the trials that one needs.

We did not profile the large gates again for other gains.
