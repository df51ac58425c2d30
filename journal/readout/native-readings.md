# List a reading's products in Python, and let the kernel do many sites at a call

## The problem

A reading made up to 71 small products for each site, each in a call of its own, and each call let go of the interpreter.
Eight threads in one node then spent their time handing it to one another. A series of 20 points (`fsim`, 256 qubits, 400 layers,
cap 64) took 32 s on 8 cores, where the same run with one ⟨Z⟩ took 6, and all of it was booked as gates. So threads looked slow.

A second fault had the same root, a step for each site and walk. Every such step had its own piece with the site and a half in it.
In memory they shared their arrays, but on the wire they did not. When a cut moved during a reading of 4,096 shots, a site was sent 35 times.

## The design

- **One native routine** (`kernel/contract.c`) multiplies two tensors in blocks, or takes the trace of their product. Python lists such
  contractions, later ones naming the results of earlier ones, and the kernel runs the list in one call. Traversals, pairs, strings and samples
  all use it, and every decision stays in Python. Of a Hermitian result it computes only half.
- **Sites rest and other pieces move** (`readout/step_queue.py`). A reading keeps one record of each site, with its two halves. A moving piece takes all the
  ready sites that its node has in a row: up to 64 small ones, or one large one. Each site's arithmetic is the same however they are grouped,
  so bits follow from no layout. A record moves once, when no step is reading it.
- **Local strings need no walks** (`readout/short_strings.py`). Steps collect a raw density matrix for each qubit and each pair that is wanted.
  They become Pauli strings, in the user's basis, once for the whole chain. All the probes of error bars cost about one more reading.
- **Partial results go straight to site 0,** when their node has nothing more to do for that reading. The binomial tree is gone, and so are the
  passes that told a boundary that nothing had changed.
- **Each step times itself,** helpers included, and the sum reaches the point as `reading_cpu_s`.

## What it gains

Whole jobs on 8 reserved cores of a busy Intel host, as one node of 8 threads. `benchmarks/series.py` has the cases. The old figures are of
commit 23a2faa, so wall times also differ by what else has changed, such as a quicker start. Rows with one figure were run once.

| | Before | Now |
|---|---|---|
| `blocks-64`: every ⟨Z⟩ at 20 points, in turn, the default shape before | 32.4, 33.7, 33.5 s | **4.3, 4.0, 4.0 s** |
| The same with one ⟨Z⟩ at the end | 5.9 s | 3.2 s |
| `bars`: the same series with `--error-bars`, over the first row | | 1.65, 1.66, 1.74 times |
| From the last gate to the answer: `dense-table` | 27 s; 1.1 s on 8 nodes | 0.7 s |
| `dense-shots` | 38 s; 10.7 s on 8 nodes | 4.6, 4.2, 4.2 s |
| `blocks-shots` | 72 s | 2.8, 2.5, 2.7 s |
| Every ⟨Z⟩ at bond 1,024: dense, 40 qubits; in blocks, 96 qubits | 2.7 s; 1.6 s | 2.7 s; 1.7 s |
| `string`, of 236 letters at bond 256 | 1.9 s, of a job of 7.7 | **2.4 s**, of 5.0 |
| `far`, one correlation over the same distance | 1.7 s, of 7.0 | **3.1 s**, of 5.9 |

The aim for the first row was 3 s, and for error bars 1.3 times. What is left in the first is the run without readings. In the second it is
mostly the second run at half the cap: probes add only 1.2 s of CPU time, over 8 cores. `far` now has the [exact traversal](stretches.md#where-it-does-not-guess)
in double precision, on purpose. We did not find why `string` waits longer; the passes around each product, which only one thread makes, are our guess.

**On 32 quiet cores** (AMD), three times in turn: 23a2faa as 32 nodes of one thread, which spared it the queueing, against 21057f7 as
one node of 32 threads. Seconds for the whole job.

| | Before, 32 × 1 | Now, 1 × 32 | Of which after the last gate, before; now |
|---|---|---|---|
| `blocks-64` | 3.4 to 4.0 | 2.6 to 2.9 | 0.1; 0.2 |
| `bars` | 6.6 to 8.1 | 5.5 to 5.8 | 0.2 to 0.8; 0.3 |
| `dense-2` | 4.5 to 5.9 | 5.0 to 5.1 | 0.5 to 2.0; 1.8 to 2.0 |
| `dense-256` | 5.9 to 6.8 | 3.7 to 4.0 | 0.3 to 0.5; 0.9 |
| `dense-shots` | 5.8 to 13.0 | 4.7 to 5.0 | 3.9 to 10.3; 3.5 to 3.8 |
| `dense-table` | 3.5 to 4.5 | 1.8 to 2.0 | 1.5 to 2.2; 0.8 to 0.9 |
| `far` | 5.2 to 6.2 | 4.7 to 4.8 | 2.4 to 2.9; 3.1 |

Two things fall short. **Error bars cost about twice a short job:** 1.9 to 2.2 times here, and 1.5 to 2.4 times for a series of 30 points on
120 qubits that takes 2 to 3 s on 8 cores. On 32 cores the rung at half the cap takes as long as a whole plain run, 1.8 s, and the other 2.4 s.
Each needs the node's interpreter for about a second, whatever its cap, a third of it for the steps of readings and a quarter for taking sites in and out of the loop. Rungs side by side would share that
interpreter, so we found nothing cheap. And **at bond 2 threads gain nothing,** as all is Python: `dense-2` takes 6.0 s on one node of
8 threads, 5.6 s on one thread, and 2.9 s on 8 nodes. Steps of 256 sites, in place of 64, made no clear difference. The steps account for only
about 1 s of it, and we have not traced the rest.

CPU time for each site of one reading, in µs, on one thread. The best of three, and repeats differ by 15%.

| State | Every ⟨Z⟩ | With probes | A ZZ table of 24 qubits | 512 shots |
|---|---|---|---|---|
| Dense, bond 2 | 87 → 25 | 257 → 46 | 120 → 36 | 455 → 198 |
| Dense, bond 64 | 347 → 335 | 762 → 659 | 1,074 → **1,332** | 2,375 → 1,624 |
| Dense, bond 256 | 5,889 → 5,106 | 13,156 → 9,490 | 65,575 → **75,877** | 17,707 → 15,839 |
| Blocks, bond 64 | 383 → 123 | 835 → 229 | 953 → 362 | 2,037 → 1,041 |
| Blocks, bond 256 | 1,522 → 1,050 | 3,371 → 1,865 | 7,791 → 7,098 | 6,564 → 5,077 |

So on one thread a dense table costs a sixth to a quarter more than it did: the general routine copies and adds where the old one did not.
Commit 4e201da had two special cases that won most of that back. They are gone, because the total of native code is limited.

With a machine drained during a reading of 4,096 shots from a state of 52 MB, no node now passes 177 MB. One had reached 1.9 GB.

## Samples

A draw lies between one site's products and the next's, so samples cannot be listed in advance. We built both ways.

| 4,096 shots, from the last gate to the answer, on 8 threads | Dense, 500 qubits, bond 64 | Blocks, 256 qubits, bond 128 |
|---|---|---|
| Products in the kernel, all else in NumPy as before (3ab7a71) | 13.0 s | 25.8 s |
| The draw in the kernel too (b641ea7) | **1.4 s** | **1.2 s** |
| Weights by the kernel's traces, one large NumPy call a site, 16 batches and not 32 | 4.2 to 4.6 s | 2.5 to 2.8 s |

The native draw was better, but its 47 lines did not fit within the limit on native code. Saving two more releases of the interpreter
at each site, in `np.zeros` and `np.arange`, gained nothing that we could measure.

**What is kept is a draw of 17 lines** (8c0f821). The two products stay ordinary contractions. A third entry in the list compares them row by row,
and moves the vector that it draws to the place where the next site's products look. So one call crosses up to 64 sites, and there are 32 batches again.
Wide bonds in blocks still go a site at a time, since Python sorts their vectors by sector. We did not build the way with no C, to carry all outcomes
of several qubits before drawing any: for three qubits it takes nearly twice the products.

| The same two cases, in seconds | 7d6cd4f | Now |
|---|---|---|
| Dense, 6 Xeon threads | 3.6, 3.7, 4.1 | 1.8, 1.7 |
| Blocks, 6 Xeon threads | 2.4, 2.6, 2.7 | 1.6, 1.3 |
| Dense, 32 AMD cores, default settings, in turn | 7.1, 7.2, 7.0 | 1.2, 1.3, 1.2 |
| Blocks, likewise | 2.2, 2.3, 2.1 | **2.1, 2.2, 2.3** |

The third row had a second cause. That circuit has so few gates that it [never left the command's own process](../cores/small-runs.md), and was read on one core;
with `--threads 32` the old code took 3.4 s. The last row needs 6.5 s of CPU time where it needed 15, but is no quicker, and slower than on six
threads. We have not found why. Samples were the same on 3 nodes and on 6 and 32 threads, on both processors.

Each batch now has one stream of random numbers, which a step advances to its first site; seeding a generator at every site cost too much.
A test of the distribution then failed at its one seed, with p = 0.00035. Over 400 seeds of a like circuit the p-values are uniform
(Kolmogorov-Smirnov, p = 0.99), so the test now pools that seed with three more.

## Argued, and not built

- **A step for each stretch of 16 sites, at the owner of its first.** That keeps a fixed graph, but a range rarely begins where a stretch
  does. Up to half of the state would cross a link for every reading, and a hot spot would gather on one node.
- **Environments at the boundaries alone,** and each stretch traversed again to read it. It saves the halves' memory, for half as much work again or more.
- **One light step at a time in a node.** A prototype halved the loss, but it cannot use a second thread.

## Wrong guesses

- We hoped for less code. The readout grew from about 1,800 lines to 2,100, and the kernel by 110.
- `reading_cpu_s` first waited on each node for that node's next partial results. A node in the middle of a walk has none, so two thirds of
  the time of sampling on 8 nodes was lost. It now rides on the moving piece. The time of a verdict on the fidelity is still left out.
- Walks first ran in the order in which they became ready. They now go by number, so that the first of them reach the next node early.
