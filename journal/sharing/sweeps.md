# Sweeps, and worker processes for small members

## The problem
A list of circuits was one job, but [a sweep of tiny circuits was no quicker for it](jobs-and-members.md#measured). The caller bound and compiled
each point on one core, and a cluster's sandbox then checked each program again. Nor did members scale over a node's threads, being mostly Python.
A point of 12 qubits took 6 ms to compile: half in the search for a symmetry, a quarter in Qiskit, and a fifth in writing the program.
Running it took 3 ms.

## What is done once
We meant to compile a shape once and fill in the matrices. But more passes look at the matrices than we had thought. The search for a symmetry does,
and so do the choice of an order, the sorting of commuting gates, the light cone, and even the table of distinct matrices. A point must get the bits
that it would get alone, also where an angle of 0 gives it a symmetry that its neighbours lack.

| Option | |
|---|---|
| Compile an ordinary point, replay its products for the others, and compile special points in full | Not built. To know that a point is not special, each of those passes would need a second form that must always agree with it. And a symmetric ansatz needs its own axes at every point |
| Send Qiskit's file, and let each worker bind and read it | Not built. It is the least code, but each worker would import Qiskit, whose release would then decide bits. A file also loses the matrices of a user's own classes |
| **Read once, and make the later passes for each point where it runs** | Chosen. Equal programs follow from running the same code |

So "compiled once" holds for reading, for the sandbox's checks, for the estimate of cost, for the choice of an order, which is cached, and for the
layout of the program's pages. It does not hold for fusing, routing and the search for a symmetry.

- **A shape** (`circuit/shape.py`) is the reader's own table of calls, with places in a row of angles. A point travels as that row.
- **Qiskit works out the expressions,** by binding a circuit that has nothing else. An evaluator of our own would have had to round as Qiskit does.
- **A shape from a client is checked in the sandbox** and compiled at typical angles, and its size is bounded so that no angles can make it dear.
  The typical program gives the cost, since a sweep often begins with all angles 0, where a light cone is at its narrowest.
- **The worker measures each point again.** The typical angles are public, and two gates that cancel just there made a point of 4 ms and 66 KiB out of
  one that the model gives 13 hours and 43 GiB. A point is now refused if it is far beyond what was set aside. That takes 40 µs, under 1% of a small point.
- **A node now compiles,** though only in a confined worker. The arithmetic fingerprint leaves out the compiler, or any change to that would strand all runs.
  So a shape has a digest of the compiler, and a node with another refuses it.
- **A parameter inside a definition leaves no shape,** since the definition may depend on it in any way. Such a sweep is compiled point by point, as before.

## Threads or processes
Less Python for each member would not have been enough. However little is left, threads take turns at it, and the kernel has no room for a reading's
bookkeeping. A node for each core works, but changes a shared cluster for all its runs, and costs over a second to start on one host.
So each thread of a node hands its member to a *worker* process (`runtime/members.py`), and a list on one host uses the same workers with no cluster.

- **A worker's death is its node's.** The node raises the same signal in itself. So the flight recorder names the member, and quarantine needed no new rule.
  The workers' CPU time and memory count as the node's. On one host, a dead worker's members are simply run again.
- **A worker that has members and uses no CPU time for 5 s is replaced,** and they run again. At first the node's own check for hung tasks was trusted with that.
  But it is ten times as patient while any task computes, and a frozen worker so held up its job for 25 s, in a cluster with a grace period of 3 s.
- **Workers are started afresh, and not forked** from the caller, whose other threads may hold locks. That is most of the 0.3 s that a first sweep loses.
  It also means that a node whose files are upgraded under it fails its lists, with a message, until it is started again.
- **Shots from a saved state stay on the node's threads,** as each worker would need a copy of the state.

10,000 points of `su2` from an ordinary user, from the call to the values, with workers yet to be started. One try each, on eight cores of a busy host.
The values were equal in all, and at 12 qubits within 2e-10 of Aer's, which took 6.5 s on the same cores.

| Machines × threads | 1 × 1 | 2 × 1 | 1 × 8 | 4 × 2 | 8 × 1 |
|---|---|---|---|---|---|
| 12 qubits | 41.6 s | 19.7 s | 8.7 s | 6.9 s | 8.5 s |
| 50 qubits | | | 21.6 s | | 20.2 s |

One node's threads now do as well as so many nodes. Compiling takes 0.1 to 0.4 s, sending and checking 0.3 to 0.5 s, and fetching the result about 1 s.
Before, a list of as many circuits of 12 qubits had taken 80 s on two nodes of one thread.

## Less for each point

| Change | At 12 qubits | |
|---|---|---|
| Look whether any gate on a fresh qubit carries an axis, before tracing | With the shape, compiling went from 6 to 1.2 ms | Kept. It changes no program |
| Reuse the last program's pages (commit a6a33f5) | 0.55, 0.65, 0.51 s became 0.52, 0.54, 0.42 s for 500 points | Kept |
| Cache the decoding of pages too | 1.47 to 1.89 ms became 1.27 to 1.90 ms for a run | Within the noise, and never committed |

## Measured
`python -m benchmarks.lists.sweeps`: 500 points through the Estimator on four cores of a shared Intel host, at commit b3b3946. Seconds for the first sweep in a
process, and then for a second. Those at 12 qubits are medians of three seeds, and the others single tries. Every value agreed with Aer's to 2e-6.

| Ansatz | Qubits | Before | Now | Aer's MPS | Aer's state vector |
|---|---|---|---|---|---|
| `su2` | 12 | 4.5, 4.5 | 0.79, 0.56 | 0.46, 0.53 | 0.38, 0.46 |
| `strings` | 12 | 4.2, 4.0 | 1.06, 0.80 | 0.75, 0.84 | 0.58, 0.65 |
| `xxz` | 12 | 3.2, 2.3 | 0.82, 0.54 | 0.65, 0.80 | 0.52, 0.60 |
| `qaoa` | 12 | 8.5, 7.7 | 2.19, 1.84 | 0.49, 0.53 | 0.33, 0.35 |
| `su2` | 50 | 8.9, 8.4 | 1.6, 1.2 | 6.1, 6.0 | |
| `strings` | 50 | 10.9, 9.6 | 2.5, 2.3 | 16.8, 17.7 | |
| `xxz` | 50 | 5.8, 6.2 | 1.5, 1.4 | 12.2, 9.7 | |
| `qaoa` | 50 | 12.0, 13.8 | 5.5, 4.8 | 6.9, 7.0 | |

The aim was to take no longer than Aer. **It is met at 50 qubits, and missed at 12.** There a second sweep is about level with Aer's MPS method in three cases of four,
but a first one takes 1.3 to 1.7 times as long. `qaoa` takes 3.5 to 4.5 times as long: two thirds of its 7 ms of compiling go to tracing a parity,
which saves nothing at such bonds. To give that up for tiny circuits would change their bits when run alone, and the symmetry that their results report.

On 32 virtual cores of an AMD EPYC with AVX2, at 7829a695 and with seeds 9441 to 9443, [first sweeps](../testing/figures-before-0.3.md#sweeps) were no quicker than on those four cores. We did not look for the cause.
Our limit on the series cut off the third round. Every value agreed with Aer's to 8e-7. These are the second sweeps:

| Ansatz, 12 qubits | Ours | Aer's MPS | Aer's state vector |
|---|---|---|---|
| `su2` | 0.58, 0.62, 0.57 | 0.50, 0.54, 0.57 | 0.17, 0.14, 0.15 |
| `strings` | 0.56, 0.66, 0.46 | 1.08, 1.10, 1.18 | 0.32, 0.40, 0.34 |
| `xxz` | 0.53, 0.53 | 0.78, 0.84 | 0.21, 0.21 |
| `qaoa` | 1.72, 1.57 | 0.54, 0.51 | 0.19, 0.20 |

## How small members run, as of release 0.4

Which members are small is a guess, on which only the speed depends. A member runs in *turns* of about a second, each with a limit on its memory. A turn may end
after any gate, and one that overruns its memory is taken again with more (`reference/members.py`). A batch that takes long has checkpoints, which hold its
results so far and the state of its paused members (`protocol/run/begun_batches.py`). A shot that outgrows its node is *set apart*: it becomes an ordinary run, whose result later takes its place among the others.
If the node was killed for memory, all shots of that group are set apart. A whole circuit can be set apart too. Each rung of its ladder is then a run.
A point of a sweep is first compiled on the leader's machine, and its program is saved among the job's inputs (`protocol/leader/point_programs.py`).

A small member is mostly Python, so each of a node's threads hands its member to a confined *worker* process, whose death is the node's (`runtime/members.py`). It is killed when its turn is no longer wanted.
On one host, the same workers run a list with no cluster at all. The *points* of a sweep share a *shape*, which is the circuit as it was read, and each has only
a row of angles. A worker makes the compiler's later passes for its own point, so each gets the program that it would get alone (`circuit/sweep.py`).
