# What the fixes since b0c0a14 cost in speed

Whole jobs of `bondchain run FILE --max-bond CAP --observe Z5`, on circuits of `benchmarks/workloads.py` with seed 0. Seconds on 32 virtual cores of an
AMD EPYC that ran nothing else, three times in turn.

| Circuit, qubits × layers, cap | `b0c0a14` | `2cda3c6` | Ratio of the medians |
|---|---|---|---|
| `lab`, 1,500 × 200, 64 | 8.4, 8.4, 7.7 | 9.0, 8.4, 7.9 | 1.01 |
| `lab`, 84 × 16, 1,024 | 32.7, 33.3, 31.7 | 34.6, 30.8, 27.5 | 0.94 |
| `lab`, 200 × 2,000, 2 | 1.6, 1.5, 1.4 | 1.5, 1.5, 1.5 | 1.03 |
| `steps`, 128 × 2,000, 64 | 4.8, 5.0, 4.5 | 7.3, 6.7, 6.6 | **1.40** |

Only the last differs by more than the runs do among themselves. It has small steps, and [warm gates are no longer the default](../bugs/gates/warm-gate-drops-heavy-states.md).

The same again, on a later commit:

| Circuit, qubits × layers, cap | `b0c0a14` | `f6f75b0` | Ratio of the medians |
|---|---|---|---|
| `lab`, 1,500 × 200, 64 | 8.6, 8.2, 7.9 | 10.8, 9.0, 7.9 | 1.10 |
| `lab`, 84 × 16, 1,024 | 36.1, 34.5, 31.9 | 37.4, 33.0, 31.3 | 0.96 |
| `lab`, 200 × 2,000, 2 | 1.8, 1.6, 1.5 | 1.8, 1.5, 1.5 | 0.94 |
| `steps`, 128 × 2,000, 64 | 6.3, 5.2, 4.5 | 7.2, 6.7, 6.5 | **1.29** |

The host was busy during the first pair, and idle during the last.

And once more, after [the check of kept weights](../bugs/gates/single-precision-lost-a-little-more.md), which costs some other circuits up to a third:

| Circuit, qubits × layers, cap | `b0c0a14` | `c21b621` | Ratio of the medians |
|---|---|---|---|
| `lab`, 1,500 × 200, 64 | 7.8, 7.6, 7.1 | 8.4, 7.9, 7.8 | 1.04 |
| `lab`, 84 × 16, 1,024 | 33.2, 31.5, 30.5 | 30.7, 30.4, 30.1 | 0.97 |
| `lab`, 200 × 2,000, 2 | 1.4, 1.4, 1.2 | 1.3, 1.3, 1.3 | 0.93 |
| `steps`, 128 × 2,000, 64 | 4.7, 4.5, 4.1 | 6.5, 6.0, 6.4 | **1.42** |

And for release 0.2. The host was busy during the first two pairs, and idle during the last.

| Circuit, qubits × layers, cap | `b0c0a14` | `924e072` | Ratio of the medians |
|---|---|---|---|
| `lab`, 1,500 × 200, 64 | 8.0, 8.9, 8.1 | 9.2, 8.4, 8.0 | 1.04 |
| `lab`, 84 × 16, 1,024 | 37.2, 33.3, 31.5 | 46.3, 34.8, 30.9 | 1.05 |
| `lab`, 200 × 2,000, 2 | 1.6, 2.1, 1.2 | 2.0, 1.5, 1.3 | 0.94 |
| `steps`, 128 × 2,000, 64 | 5.0, 11.4, 4.3 | 12.3, 6.9, 6.4 | **1.38** |

## The leader

A cluster of `benchmarks/cluster/leader.py` with 3,000 finished runs and 20 waiting ones, after one failover, with its long run under way. The same idle host, three times in turn.

| | `b0c0a14` | `508f224` | Ratio of the medians |
|---|---|---|---|
| The leader's share of a core | 0.48, 0.42, 0.45 | 0.66, 0.65, 0.61 | **1.43** |
| One caller's median status, in ms | 3.0, 2.8, 2.6 | 3.1, 3.7, 3.4 | 1.23 |
| The same with 20 callers at once | 59, 61, 66 | 71, 97, 98 | **1.59** |
| Seconds from the leader's death to a confirmed submission | 2.7, 2.5, 2.4 | 2.7, 2.7, 2.6 | 1.08 |

In one profile, 28% of the leader's time went to [checking the bounds of the nodes' reports](../bugs/security/report-crashes-leaders.md), which is about all of the difference.

## What was not measured

Dynamic circuits, which have [more steps](../bugs/gates/cut-off-branch-is-drawn.md); lists and shots, whose members now run in turns; and separate machines.

## The fixes since 7a6028b3

The two commits ran in turn on 32 virtual cores of an AMD EPYC, three times each. The later one is 42caf08e. Neither difference is beyond the noise of that host.

| Job | 7a6028b3 | With the fixes |
|---|---|---|
| `disordered`, 1,500 × 4,002, `--max-bond 96 --cutoff 1e-10` | 27.9, 32.6, 29.0 s | 33.3, 29.5, 25.2 s |
| `lab`, 512 × 20, `--max-bond 128 --shots 100`, whose reading is now exact | 5.0, 3.7, 4.0 s | 5.2, 3.9, 3.6 s |

At 350b8655, with the fixes to the kernel and the readout, the first job took 26.3, 26.1 and 25.3 s, against 26.0, 25.2 and 25.2 s. The CPU time was the same.
At e06fbdfe, with the measured residual and the machines' notes, it took 28.2, 26.1 and 26.4 s, against 27.2, 26.6 and 24.9 s.
That job has almost no gate in single precision, so it does not show what steep spectra now cost.

With nearly all fixes, at 87b2e7e7, three times in turn on the same kind of host:

| The first job | 7a6028b3 | 87b2e7e7 | Ratio of the medians |
|---|---|---|---|
| The whole run | 27.4, 25.6, 24.9 s | 27.3, 27.0, 25.1 s | 1.05, which is within the noise |
| Compiling its 3 million gates alone | 3.26, 3.11, 3.04 s | 3.69, 3.78, 3.45 s | **1.19** |

The CPU time of both together was the same, at 610 and 614 s.
