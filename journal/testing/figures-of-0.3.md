# The figures of release 0.3

Most figures for speed were older than release 0.2, and came from some twenty commits. We measured the main ones again, in four series.
Each had a fresh host with 32 virtual cores of an AMD EPYC, with no AVX-512. [The manual](../../docs/performance.md) has the commands and the results. This has the rest.

| Series | Commit | Seeds | What ran |
|---|---|---|---|
| 1 | 7a6028b3 | 10511 to 10513 | Short jobs, and the leader |
| 2 | 70f1479f | 10521 to 10523 | Short jobs again, 3 million gates, the crowd, and dying machines |
| 3 | 4605e94c | 10531 to 10533 | Other simulators, gates by threads, Hubbard at 8,192, and lenders |
| 4 | 4605e94c | 10541 to 10543 | The gates' CPU time, large bonds, the roofline, and `large` |

The gate's kernel is the same in all. Fixes that came after 4605e94c were not timed.
There was no time for the rest of [the old page](figures-before-0.3.md), nor for release 0.2 in `large_bonds` and in the clusters' benchmarks.

## Why short jobs are slower than with 0.2

We split `balancing/cap-8` into its parts, by the result's `timing` and the time of its file. These are seconds, as the median over three rounds of each round's median.

| Series, code | The job | Imports | Compiling | Starting and ending the run | Gates | Reading | Exit |
|---|---|---|---|---|---|---|---|
| 1, ours | 3.16 | 0.48 | 0.75 | 0.83 | 0.84 | 0.18 | 0.03 |
| 1, release 0.2 | 2.67 | 0.39 | 0.69 | 0.58 | 0.78 | 0.14 | 0.03 |
| 1, the first version | 14.4 | 0.52 | 0.76 | 2.36 | 10.5 | 0.23 | 0.12 |
| 2, ours | 2.84 | 0.43 | 0.74 | 0.58 | 0.88 | 0.17 | 0.03 |
| 2, release 0.2 | 2.58 | 0.38 | 0.71 | 0.60 | 0.79 | 0.16 | 0.03 |

- **One cause is mended.** To check `BONDCHAIN_LINK`, every command imported the slow link, and with it the TLS libraries: 69 modules, and locally about 50 ms.
  The setting now has a module of its own. A tiny job was 0.07 to 0.23 s behind 0.2 before that, and is 0.02 to 0.06 s behind after it.
- **The two series do not isolate that fix.** In the first, only our checkout had the test tools installed, [which slows a start](../cores/quick-start.md#what-is-left).
  The 0.25 s in starting the run was gone in the second, and we do not know whether the tools, the host or another commit had caused it.
- What is left is spread out. A tiny job still imports 790 modules against 699, and the supervisor 572 against 465 before its web server.
  In six further pairs with marks at each call, we were 0.03 to 0.15 s behind, of which about 0.04 s came before the first call.

The first version took 2.3 to 2.8 s for the tiny job.

## Three million gates

All rounds had the circuit of seed 10521, and gave one digest for each release. Ours was also that of a run on two nodes.
The gates' CPU time fell from 600-635 s to 542-573 s. But **compiling rose** from 2.5-2.8 s to 3.0-3.2 s, and we have not looked for the cause.
The first version ran only once, as it took 209 s.

A first try, in series 1, gave no figure. Its checking run had two nodes of one thread each, and used up the time of every round.

## The crowd

Light users' jobs took 3.3 s at the median, where [one run at 9710718b](against-release-0.2.md#gates-and-clusters-at-9710718b) had 2.3 s. The two did not take turns,
so this may be the host or the code. The confirmation alone took 1.2 s at the median. The leader used 38 to 44% of its core.
The slowest jobs took 3.9, 5.2 and 4.5 s for light users, and 6.4, 10.5 and 11.4 s for the three heavy ones. All 912 results were right.

## Dying machines

The undisturbed runs took 114.5, 115.9 and 105.9 s. With a death every 20 s they took 142.2, 146.9 and 134.4 s, and with one every 10 s, 156.1, 163.7 and 156.7 s.
An earlier window of 60 s had left only 68% with a death every 20 s. The first death discards 9 to 11 s, and weighs more in a short window.

## Large bonds

A cell has the seconds of the job, of its gates' CPU time, and of its reading. The worst error against the exact values was 6e-5.

| Job, qubits, bond | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| `hubbard`, 64, 4,096 | 27.0, 716, 1.6 | 24.6, 654, 1.6 | 24.1, 645, 1.3 |
| `grid`, 36, 2,048 | 37.4, 970, 0.5 | 38.0, 979, 0.5 | 40.8, 1,061, 0.5 |
| `hot_spot`, 120, 1,024 | 34.3, 919, 0.6 | 36.8, 987, 0.6 | 34.2, 924, 0.5 |
| `ising`, 64, 512 | 11.9, 289, 0.4 | 13.5, 329, 0.5 | 11.8, 284, 0.6 |
| `strong`, 40, 512 | 15.2, 367, 0.4 | 16.0, 385, 0.4 | 14.2, 336, 0.4 |
| `hubbard`, 120, 8,192 | 134.4, 3,726, 11.2 | 117.8, 3,292, 9.0 | 131.6, 3,373, 20.5 |

We do not know why the last reading took twice as long. In the first and third rounds of that job, the virtual cores waited for real ones five or six times as long as in the second, though for under 1% of the time.
Against the 382 s of release 0.2 on another host, these runs gain 2.8, 3.2 and 2.9 times. In turn with it, at 952f0e1f, the gain was 3.2 and 3.5. We aimed for 3.

On 32 threads, the gates at the target's bonds took 7.4 s (dense), 13.8 s (Z2), 16.0 s (U(1)) and 9.5 s (two charges), with 1.2 to 1.4 times the CPU time of one thread.
In `gate_cpu.py`, release 0.2 went first in every round, and both had the same errors.

## Other simulators

These are seconds of gates for three circuits. In brackets is the largest difference from our ⟨Z⟩. The circuits of the first table are truncated hard, and each simulator does that in its own order.

| Cap | Ours | Aer, LAPACK | Aer, its own SVD | quimb | quimb, `svd:eig` | TeNPy | TeNPy, QR |
|---|---|---|---|---|---|---|---|
| 64 | 0.532, 0.393, 0.508 | 4.01, 2.81, 3.84 (6e-2) | 9.94, 12.1, 11.9 (6e-2) | 5.71, 3.7, 3.99 (8e-2) | 3.4, 3.28, 4.1 (8e-2) | 5.78, 7.45, 6.35 (3e-3) | 6.58, 5.19, 4.7 (6e-2) |
| 128 | 1.12, 1.38, 1.17 | Failed | 33.9, 32.2, 34.1 (5e-2) | 7.73, 8.51, 7.66 (2e-2) | 7.22, 6.9, 7.36 (2e-2) | 7.03, 8.02, 8.22 (6e-6) | 6.55, 7.35, 5.69 (1e-2) |
| 256 | 3.48, 2.45, 3.28 | Failed | 116, 94.2, 114 (2e-2) | 17.9, 17.2, 16.8 (5e-3) | 15.7, 17.5, 15 (5e-3) | 13.1, 16.8, 13.6 (3e-7) | 10.4, 14.4, 10.6 (3e-3) |

| With Sz | Ours | TeNPy | TeNPy, QR |
|---|---|---|---|
| `heisenberg-128` | 0.35, 0.357, 0.577 | 4.61, 6.23, 5.36 (4e-7) | 7.3, 6.6, 6.55 (1e-1) |
| `heisenberg-256` | 1.07, 1.21, 1.2 | 9.35, 8.67, 9.42 (6e-7) | 9.88, 9.4, 10.2 (7e-2) |
| `heisenberg-512` | 4.58, 3.5, 5.12 | 20.9, 17.4, 22.8 (4e-7) | 19.6, 17.2, 20.7 (7e-4) |
| `heisenberg-1024` | 21.6, 14.5, 21.9 | 53.2, 39.7, 65.7 (2e-7) | 51.1, 40.3, 54 (6e-5) |
| `fsim-128` | 0.161, 0.159, 0.112 | 1.52, 1.72, 2.27 (3e-7) | 1.75, 2.36, 2.24 (2e-1) |
| `fsim-256` | 0.314, 0.457, 0.298 | 2.79, 2.74, 2.82 (4e-7) | 2.62, 2.84, 2.67 (6e-2) |
| `fsim-512` | 1.17, 1.15, 1.23 | 6.88, 7.26, 7 (4e-7) | 4.24, 4.16, 3.66 (6e-2) |
| `fsim-1024` | 6.05, 5.96, 5.81 | 20.8, 19.7, 21.3 (3e-7) | 10.2, 9.53, 9.03 (6e-2) |

Only quimb ran the whole job, since it had been the fastest there before. With its plain SVD it took 265 to 267 s. Its answers were not compared with ours.
