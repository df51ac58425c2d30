# Speed on the way from release 0.1 to 0.2

These tables compare commits before release 0.2 with release 0.1 (5b088a6) and with 23a2faa. A column that names a commit shows the older code, which ran in turn with the newer.
[docs/performance.md](../../docs/performance.md) has the current figures, and says how to read the tables. [Still older figures](earlier-figures.md) have their own file.

## The largest jobs

On 96 machines, **3 million gates on 1,500 qubits at bond 1,024 took 531 s**, and every ⟨Z⟩ was within 2e-6 of the exact answer. Two computing
machines were destroyed on the way, which cost 35 and 33 s, and so was the leader's, which cost 6 s. That circuit conserves the number of ones. With no
symmetry a layer takes about 12 times as long, so 3 million gates would take 1.6 hours (**projected**).

<!-- figures largest wall_s z_error -->
| Circuit, qubits × layers | `default` | `5b088a6` |
| --- | --- | --- |
| `echo`, 1,500 × 4,002, cap 1,024 | 531 (2e-06) |  |
| `lab`, 1,500 × 46, cap 1,024 | 57, 63 | 274 |
| `hopping`, 1,500 × 44, cap 1,024 | 6.6, 5.6 | 209 |

Seconds from the file to the answer, and in brackets the worst error of a ⟨Z⟩. Measured at 6fb1e36 and 62d3ac0, on virtual machines of 8 cores (AMD EPYC). `echo` lost three machines on the way. Of two runs, the second is at 6fb1e36. The first took turns with 5b088a6, which is release 0.1.
<!-- end -->

These runs have not been repeated since [tiles](../cores/tiles.md), or since single precision was
[kept from adding up](../gate/single-precision.md#it-added-up). Some of the error above may be that drift.

## Small bonds (`small`)

<!-- figures small wall_s times_bound -->
| Circuit, qubits × layers | `default` | `23a2faa` |
| --- | --- | --- |
| `disordered`, 1,500 × 4,002, cap 96 | 24.1, 24.4 (1.1) | 29.2, 32.2 |
| `steps`, 128 × 2,000, cap 64 | 4.6, 5 (1.08, 1.09) | 10.6, 11.2 |
| `steps_u1`, 256 × 2,000, cap 64 | 2.7 (1.17, 1.19) | 6.1, 6.6 |

Seconds from the file to the answer, and in brackets that time divided by the bound. Measured at d063ccf, on 32 virtual cores of an AMD EPYC. Each cell has the least and the most of three runs.
<!-- end -->

## Bond 1,024 (`large`)

<!-- figures large wall_s -->
| Circuit, qubits × layers | `default` | `--precision double` | `5b088a6 --nodes 4 --threads 8` | `5b088a6 --nodes 1 --threads 32` |
| --- | --- | --- | --- | --- |
| `hopping`, 84 × 33, cap 1,024 | 5.8, 5.6 | 5.9, 5.6 | 90.5 | 67.4 |
| `parity`, 84 × 35, cap 1,024 | 18.4 | 18.7 | 63.3 |  |
| `lab`, 84 × 16, cap 1,024 | 38, 34.8 | 68.7, 56.4 | 58.5 | 52.2 |

Seconds from the file to the answer. Measured at ~973d005, on 32 virtual cores of an AMD EPYC. 5b088a6 is release 0.1. Its runs on one node took turns with the second of ours, and are the ones to go by.
<!-- end -->

Against release 0.1 that is 12 times as fast with U(1) (`hopping`), 3.4 times with Z2 (`parity`), and 1.5 times with no symmetry (`lab`), where we
aimed for 1.7. All of `lab`'s gain comes from single precision: in double precision it is 8 to 17% **slower** than 0.1.
No ⟨Z⟩ differed from 0.1's by more than 8e-8.

## One node, or a node for each core (`shapes`)

<!-- figures shapes gates_s times_bound -->
| Circuit, qubits × layers | `default` | `--nodes 32` | `23a2faa --nodes 32` |
| --- | --- | --- | --- |
| `lab`, 512 × 400, cap 64 | 3.8, 3.7, 3.5 (1.07, 1.08) | 4.51, 4.5, 4.47 | 4.59, 4.43, 4.47 |
| `hotspot`, 1,500 × 160, cap 256 | 7, 6.8, 6.3 (1.11, 1.13) | 6.8, 6.8, 6.9 | 11.6, 8.1, 8.2 |
| `windows`, 1,500 × 120, cap 256 | 3.8, 3.9, 3.6 (1.12, 1.14) | 4.4, 4.5, 3.7 | 5.2, 5.5, 4.4 |
| `front`, 1,500 × 800, cap 128 | 1.6, 1.6, 1.5 (1.35, 1.48) | 2.75, 2.74, 2.52, 2.79, 2.59, 2.58 | 4.13, 3.61, 2.73, 3.1, 2.67, 2.48 |

Seconds of gates, and in brackets that time divided by the bound. Measured at 1ed388e and f540483, on 32 virtual cores of an AMD EPYC. Brackets have the least and the most of three runs. The runs on 32 nodes took turns with each other, but not with the default.
<!-- end -->

So the default is one node whose threads share all the cores.

## Small Trotter steps

These runs had warm gates, which now need `--update auto`. Seconds of gates at 2e432d9, on 32 virtual cores of an AMD EPYC, three times in turn with 23a2faa. Every ⟨Z⟩ was held against the exact answer.

| Circuit, qubits × layers | Symmetry | Now | `23a2faa` | Gain | ... in CPU time | Mean error, over the old one |
|---|---|---|---|---|---|---|
| `steps`, 128 × 2,000, cap 64 | | 3.3, 3.1, 3.2 | 10.1, 8.8, 8.8 | 2.8 | 1.7 | 0.95 |
| `steps`, 64 × 1,800, cap 256 | | 30.7, 29.2, 29.4 | 53.6, 49.0, 48.2 | **1.7** | 1.2 | 1.02 |
| `wide_steps`, 44 × 44, cap 1,024 | | 33.9, 30.8, 30.9 | 54.1, 50.6, 52.2 | **1.7** | 1.6 | 1.13 |
| `steps_z2`, 128 × 3,000, cap 64 | Z2 | 2.0, 1.8, 1.8 | 7.3, 6.8, 7.0 | 3.9 | 1.6 | 1.01 |
| `steps_u1`, 128 × 3,000, cap 64 | U(1) | 1.1, 1.0, 1.0 | 5.9, 5.9, 5.9 | 5.9 | 1.6 | 1.03 |
| `steps_u1`, 96 × 2,400, cap 256 | U(1) | 10.3, 10.1, 9.9 | 17.6, 16.4, 16.7 | 1.7 | 1.2 | 1.00 |

We aimed for 1.8 with no symmetry, and miss that at the two larger caps. With a symmetry the aim was 1.4. [Warm gates](../gate/warm-gates.md) give the gain in CPU time, and the
rest comes from keeping more cores busy. The two chains at cap 256 are mostly below it, and are too short for 32 cores. Only a quarter of the gates of `wide_steps` are warm, as it begins with strong ones.

Warm gates have [changed since](../gate/warm-gates-mended.md). They take a tenth longer at cap 64. On 12 cores and shorter chains, the gain over 23a2faa was then 1.68, 2.13 and 2.10 at cap 256, and 1.46, 1.57 and 1.67 at cap 1,024.
On 32 cores again, at about e8be39d and on three fresh seeds each:

| Circuit, qubits × layers | Now | `23a2faa` | Gain | Worst error, over the old one |
|---|---|---|---|---|
| `steps`, 64 × 1,800, cap 256 | 35.7, 21.4, 31.4 | 62.6, 31.4, 51.7 | **1.75, 1.46, 1.65** | 1.03, 1.01, 1.03 |
| `steps`, 44 × 1,600, cap 256 | 21.0, 12.7, 30.8 | 33.4, 20.4, 54.5 | **1.59, 1.61, 1.77** | 1.00, 1.05, 1.01 |
| `wide_steps`, 32 × 72, cap 1,024, with 40 weak layers | 43.7, 39.8, 40.5 | 87.8, 84.3, 85.9 | 2.01, 2.12, 2.12 | 1.14, 1.28, 1.41 |

So 1.8 is still missed at cap 256, where the first run keeps only eight or nine cores busy in gates. At 1,024 it is reached at an equal cap, but with more error, so not surely at an equal error.

On 12 machines of 8 cores, with 16 sites each at bond 1,024 and no symmetry, **a layer of small steps took 2.4 s**, against 4.3 s with `--update full` (one run of each, at 301ba30). The worst ⟨Z⟩ was off by 1.4e-6 and 1.0e-6.
At that pace, 1,500 qubits and 4,000 layers would take 2.7 hours on 96 machines (**projected**).

## Three million small gates, on other sets of machines

[An earlier series](earlier-figures.md#more-machines), at f33ae77 and on other machines, was faster: `disordered` took 4.0 s on 24 machines and 4.2 s on 96, and `fsim` 1.2 s on 24.
That was 4.1, 6.0 and 3.5 times as fast as 23a2faa, which ran in turn with it.

**Sets of virtual machines differ more than these commits do.** In turn on a third set of 24, `disordered` took 5.8 to 7.2 s at f33ae77, and 4.9 to 5.8 s at 7144b19. On a fourth, with today's rule for moves, it took
2.9 to 4.0 s on 24 machines, which is 2.2 times the bound, and 4.2 to 6.0 s on 8 of them. [The journal](../balancing/same-machines.md) has those runs, and traces from the third set.

## Moving the cuts sooner

Between machines, a run keeps its first cuts for up to 2 s, so that a short one does not move in vain. Since [the table of moving and even cuts](figures-before-0.3.md#more-machines) was measured, it moves sooner if that should halve its time
and enough work is left. On 32 machines of one core, that took `hotspot` from 3.4 to 2.8 s (medians of six). On 24 machines of 8 cores it
[changed nothing beyond the noise](../balancing/same-machines.md#moving-sooner): `staircase` took 3.4 s with either rule, and 3.5 s with even cuts.

## A narrow hot region (`hot-cluster`)

<!-- figures hot-cluster gates_s -->
| Circuit, qubits × layers | `default` | `5b088a6` |
| --- | --- | --- |
| `jump`, 1,500 × 54, cap 1,024 | 22, 27.3 | 26.5 |

Seconds of gates. Measured at 62d3ac0, on virtual machines of 8 cores (AMD EPYC). Of two runs, the second is at 6fb1e36. The first took turns with 5b088a6, which is release 0.1.
<!-- end -->

We aimed for twice the speed of release 0.1. On these links [a site takes as long to cross a cut as its gate takes](../balancing/ninety-six-machines.md).

## The accuracy of the shortcuts

These are the runs of [`make accuracy`](../../docs/accuracy.md#do-the-shortcuts-cost-accuracy).
With seed 859248834 and the bars of release 0.2, all 23 cases passed, and no value fell outside its bar. The highest ratio was 1.14. With seed 1495921388 and earlier bars it was 1.10.
Seeds 138832278, 1615462039 and 1293562212 had passed earlier, with 1.27 at most. The first of those had [shown faults](../gate/warm-gates-mended.md) in warm gates, since mended.
