# Try a small run in the caller's process, and move it if it turns out long

## The problem

A cluster takes about a second to start, and about 0.1 s for each run, which it makes durable before it confirms.
A tiny circuit takes about 5 ms. An optimiser that calls the estimator a thousand times cannot pay for a cluster each time, and
a 50-hour run must not sit on one core. The bits are the same either way, so the choice is only one of speed.

## The options

`benchmarks/small_runs.py`, six cores of a busy host (load 28 to 87), median of three, with Qiskit already imported.

| Circuit, qubits × layers | Cap | Runs | Always in this process | Always a cluster | **Try, then move** |
|---|---|---|---|---|---|
| lab, 10 × 10 | 32 | 1 | 0.05 s | 0.88 s | 0.03 s |
| front, 100 × 30 | 1,024 | 1 | 0.65 s | 1.11 s | 0.91 s |
| lab, 50 × 50 | 64 | 1 | 1.85 s | 1.65 s | 1.84 s |
| lab, 100 × 80 | 64 | 1 | 4.41 s | 2.90 s | 3.76 s |
| lab, 30 × 20 | 256 | 1 | 4.22 s | 2.61 s | 2.59 s |
| lab, 10 × 10 | 32 | 100 | 0.42 s | 11.21 s | 0.55 s |
| lab, 30 × 30 | 32 | 30 | 1.78 s | 4.04 s | 1.80 s |
| lab, 30 × 40* | 64 | 20 | 5.90 s | 4.07 s | 4.45 s |
| lab, 40 × 80* | 64 | 12 | 11.95 s | 4.18 s | 4.24 s |

\* With the present limits, at a load of 107. The other rows had the first guess, below.

We did not build a fourth option, to predict the cost from the program. Only an upper bound on the bonds is known
beforehand, and people set generous caps: in the second row that bound is 1,024, where one gate takes seconds, and the
whole run took 0.65 s.

## The rule

Start the reference's loop. Every 20 ms, multiply the gates that are left by the time of the last few. If that is more
than a cluster would cost, throw the work away and start one. A long run gives itself away early, because it has many
gates left. Readings are judged likewise, by their steps: 4,096 shots after a few thousand gates had stayed on one core for 7 s.
In a sweep, the start of the cluster is shared among the runs that remain, so each is held to little more
than the cost of one submission; once one moves, all the rest do, and run side by side.

A file over 200 kB is not tried at all, so that its nodes start while it compiles. Nor is a run for which `--dir`,
`--nodes` or any other setting of a cluster was given.

## Wrong guesses

- We first allowed 2 s for a cluster's start and 0.2 s for a run. The table shows about 1 s and 0.1 s; the limits are
  now 1.2 s and 0.15 s.
- The first version watched the wall clock. At a load of 160, a test of four-qubit sweeps took 21 s; one lost time slice
  looks like a slow gate, and a cluster is no cure for a busy host. It now counts its thread's CPU time, and believes
  only two slow windows in a row.
- More than half of a tiny run was the arithmetic self-test (8 of 15 ms under the profiler). It is now done once.

## What it costs

- Up to about a second is thrown away (fourth row).
- A run in the caller's process has no checkpoints. It is expected to end within seconds.
- A long reading is noticed only once it has begun, so the gates before it are run twice.
- A sweep of runs under 0.15 s each stays on one core. Side by side they were 27 times slower.

## The command's own start

Timing each step of `bondchain run` on a circuit of 38 gates showed two waits that served nobody. The command imported
SciPy (0.3 s) before it started any node, though it runs no gate itself. And the coordinator checked the program that
the command had just compiled, as it must a stranger's: 0.3 s for a small one, 1.7 s for three million gates, and an
import of Qiskit for the second rung of a ladder. SciPy now loads with the first gate, and the operator's programs are
taken as they are; their pages still carry checksums. Before and after commit 5db7e39, in turn, median of five, at a
load of 45 to 80: 2.10 s and 1.72 s for one cap, 3.78 s and 2.74 s for a ladder of three.

## Against release 0.1, at small bonds

The aim was never to be 5% slower than 0.1 at any bond. **From bond 64 on that holds, and at 32 nearly. Below, it does not.**
The kernel is faster than it was, but at these bonds it is a fifth of a job or less, and the Python around it has grown.

`benchmarks/small_bonds.py`: whole commands on 200 qubits, of 2 to 10 s each, start-up and compiling included. A cell is our
wall time over 0.1's, each the better of two runs. Twelve such series ran side by side on 32 AMD cores, so a single cell may well be
10% off. The series on three nodes did not finish in the time that we had.

| Circuit | Way | Bond 1 | 2 | 4 | 8 | 16 | 32 | 64 |
|---|---|---|---|---|---|---|---|---|
| `lab` | reference | 0.89 | 1.03 | 1.03 | 1.07 | 0.99 | 1.04 | 0.81 |
| | 1 node | 1.09 | 1.19 | 1.06 | 1.22 | 1.08 | 0.93 | 0.83 |
| | 3 nodes | 1.14 | 1.16 | 1.29 | 1.09 | 1.07 | 1.07 | 0.93 |
| `heisenberg` | reference | 0.85 | 1.14 | 1.03 | 1.07 | 0.88 | 0.68 | 0.45 |
| | 1 node | 1.03 | 0.89 | 0.95 | 0.90 | 1.00 | 0.83 | 0.60 |
| | 3 nodes | 1.09 | 1.00 | 1.43 | 1.07 | 0.96 | 1.05 | 0.78 |
| `parity` | reference | 1.06 | 1.14 | 1.12 | 1.11 | 1.04 | 0.78 | 0.49 |
| | 1 node | 1.03 | 0.97 | 1.22 | 1.05 | 0.99 | 0.88 | 0.64 |
| | 3 nodes | 1.09 | 1.12 | 1.09 | 1.16 | 1.12 | 1.02 | 0.94 |
| `lab`, 21 points | reference | 1.15 | 1.39 | 1.20 | 0.96 | 1.05 | 0.93 | 0.79 |
| | 1 node | 1.14 | 0.98 | 1.01 | 0.88 | 0.95 | 0.86 | 0.92 |
| `heisenberg`, 21 points | reference | 1.13 | 1.23 | 1.14 | 1.13 | 1.17 | 1.23 | 0.61 |
| | 1 node | 0.95 | 1.16 | 1.22 | 1.20 | 1.07 | 1.08 | 0.85 |
| `parity`, 21 points | reference | 1.12 | 1.58 | 1.31 | 1.22 | 1.30 | 1.09 | 0.67 |
| | 1 node | 1.30 | 1.34 | 1.50 | 1.26 | 1.14 | 1.06 | 0.91 |

`benchmarks/tiny_runs.py` on the same host: 9.4 ms for `bondchain.run` where 0.1 takes 7.9, and 12.8 ms for the Estimator where it
takes 9.7. Before the changes below, on a busy host, both took more than twice as long as in 0.1.

### What was won back

- **The search for a symmetry** was a third of a tiny run. It worked out new frames for gates that could conserve nothing, since a
  wire of theirs was broken already. It now passes over those.
- **A task for each step of a reading** cost about as much as the step. Collecting the steps that are ready would not help, as in a
  sweep each makes the next one ready. So a task takes all that waits in a window of 32 sites, and follows the steps
  (since replaced: see [native-readings.md](../readout/native-readings.md)). With 81 points at bond 4 on one busy node, a job's CPU time fell from 11.0 and 12.8 s to 8.8 and 10.6 s;
  0.1 took 9.8 and 9.0 s. After a failure there, the steps run one at a time, so blame still finds the site.
- Smaller ones, not timed one by one: two products and not four to cross a site without sectors; no look at the free memory for a
  run under 4 MiB; a dictionary in place of a sort for a few gates; and bytecode written by `make setup`. The table leaves the
  last out, as it gives both releases their bytecode.
- After the table was made: a profile of `parity` with a series had about a fifth of its readings' time in filling small dense tensors block by
  block. That is now one assignment through a mask.

### What is left

- **The balancer can spread gates of a few microseconds over several nodes**, where 0.1 stayed on one. The cells of 1.16, 1.29 and
  1.43 on three nodes took twice 0.1's CPU time, and a run that we looked at on a busy host had 27 layouts against 0.1's one. We think
  that measured times, which include Python's, make such gates look worth a cut, whose price leaves out the long batches that it ends.
- A site in another basis has a page of the program read again, and its Pauli matrices turned, at every point.
- A command and its processes import 114 modules of ours, where they imported 80.
