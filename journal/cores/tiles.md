# Cuts that swing, and tiles

## The problem
Gates had become 2 to 20 times as fast, and the rest had not. Three million gates at cap 96 took 9 s on one host, and 25 s on 24
machines. Every layer waited for a link at each cut, and every few gates for Python, whose lock all threads of a node share.
So the default was a node for each core, and a rule chose among three shapes. Below, *the bound* is max(work / cores, critical path).

## Swings
A cut moves by one site in each layer, and turns back after k. As many bytes cross, but a chain of gates waits for one crossing
in k layers. [exchange.md](../network/exchange.md) had tried this as "the light cone" and dropped it, but there gates were long beside a
crossing. Turns were the case k = 2, so they are gone. The swing is data in the layout, and the balancer chooses it.

On `disordered`, with 124 qubits on 4 nodes of 2 threads and links of 1 Gbit/s and 2 ms, swings of 0, 4, 8 and 16 took
10.3, 5.8, 5.6 and 5.5 s (one run each, on a busy host).

**Our wrong guess was to let sites wait for each other.** So that they would share a message, a site that came out could wait up to
5 ms, or a quarter of a swing, while its node had other work. But the nodes that always have other work are those that set the pace.
A model of 12 nodes of 8 cores, with gate costs from a real run's bonds and a delay of 0.9 ms, gave these projected seconds:

| | Wait up to 5 ms | 1 ms | No wait | 5 ms, gates near a cut first | 5 ms, neighbouring cuts out of step |
|---|---|---|---|---|---|
| `disordered`, balanced (work 2.17) | 4.24 | 2.84 | 2.43 | 3.96 | 4.19 |
| An even load (2.17) | 2.56 | 2.19 | 2.18 | 2.44 | 3.15 |
| Messages from a node in each layer, even load | 0.06 | 0.32 | 0.91 | 0.06 | 0.12 |

The wait is now 3 ms divided by the node's threads, and ends when a thread is idle. So a swing's sites go in several messages, not
one. On 24 machines `disordered` with fixed cuts then took 3.65 s, against 4.6 and 5.1, though on another set of machines.
Giving gates near a cut a lead of several layers gained nothing, in the model or in real runs. Nearness only breaks ties.

Real runs later agreed that one message for a swing is the slower design. Seconds of gates on four nodes of 8 threads (EPYC), with links of 1.5 Gbit/s and
a round trip of 1 ms, three times in turn:

| A site may wait for others | For a whole swing | As now | Not at all |
|---|---|---|---|
| `lab`, 750 qubits, cap 8; medians of three | 0.65, 0.59, 0.57 | 0.53, 0.55, 0.52 | 0.66, 0.66, 0.66 |
| `fsim`, 250 qubits, cap 64 | 2.29, 2.41, 2.17 | 1.97, 2.27, 1.78 | 1.98, 2.42, 1.94 |

In all three the wait ends when a thread has nothing else to do.

## Tiles, both ways
1. **Python plans them** (bf37d78). A task takes the sites around the ready gate with the lowest clock, and the kernel runs all the gates
   among them. In brickwork, w sites should give a diamond of w²/4 gates.
2. **A native loop.** Sites stay in the kernel until a layer that Python has named, and threads claim tiles there.

Seconds of gates, on one node with 32 quiet cores (EPYC), three runs in turn. Both gave the same bits.

| 1,500 qubits | Python plans | Times the bound | Native loop | Times the bound |
|---|---|---|---|---|
| `lab`, 512 qubits, cap 64 | 5.0, 5.5, 5.4 | 1.38 to 1.52 | 4.0, 4.5, 4.0 | 1.07 to 1.13 |
| `hotspot`, 160 layers | 7.9, 9.2, 8.9 | 1.64 to 1.90 | 6.6, 6.9, 6.1 | 1.14 to 1.24 |
| `windows`, 120 layers | 5.7, 7.1, 5.9 | 2.09 to 2.60 | 3.7, 4.2, 3.5 | 1.18 to 1.37 |
| `front`, 800 layers | 8.3, 9.4, 9.6 | 7.0 to 8.0 | 2.0, 1.9, 1.9 | 1.33 to 1.39 |
| `disordered`, 1,000 layers | 10.5, 11.0, 11.8 | 5.7 to 6.1 | 2.9, 2.8, 2.7 | 1.19 to 1.25 |
| `lab`, cap 8, 1,000 layers | 2.9, 3.2, 3.4 | 8.9 to 10.1 | 0.68, 0.70, 0.62 | 1.42 to 1.57 |

We would have kept Python's within 15%. It was 22 to 34% slower at best, on `lab` and `hotspot`, and five times as slow at worst.
We had expected diamonds, and our reading is that we got slivers: under an uneven load the cheap sites lie on a slope behind the
slowest, and each visit takes them on by one layer. Two cures were tried on 8 cores, one run each, and not committed:

| Times the bound | `disordered` | `lab`, cap 64 | `windows` |
|---|---|---|---|
| As committed, the best of three sizes | 2.18 | 1.18 | 1.40 |
| Tiles on two fixed grids, half a tile apart, likewise | 2.57 | 1.24 | 1.40 |
| The same, and a tile waits until it is deep | 3.87 | 1.81 | 3.95 |
| The native loop, as first written | 1.30 | 1.06 | 1.10 |

The loop costs about 130 lines of C more than shared rows did. It decides only the order of gates. For each site Python says at which
layer it must come out, for either bond, and how wide its bonds may grow. That is all it takes for checkpoints, readings, swings and
memory. With one thread and no waiting the loop is deterministic, so the simulator runs the real one.

### What it costs elsewhere
- **Reports are older.** Python knows a site in the loop as it went in. Each tick calls up to 256 back, at 8 µs or more each, so
  a chain of 1,500 is seen afresh four times a second, for 5 to 15% of one core.
- **Blame is coarser.** A task may touch all of a node's sites, up to the horizon. Running all that again one gate at a time could take
  minutes, so after a first kill it is done only for up to 10,000 gates. A crash, an error or a second kill there still pays in full.
- **The gates' own CPU time rises** by 5 to 25% when all 32 cores are busy, and by up to 40% at cap 8. That flatters the ratios
  to the bound, so go by the seconds.
- **Readings that began during the last gates took most threads,** and then queued for the interpreter. They now get a quarter
  while gates are ready. `front` on 8 cores went from 1.35 to 1.16 times the bound (one run each, with a fresher last report too).

### Against the code before (23a2faa)
Seconds of gates on 32 quiet cores, with a fresh seed, three runs in turn. The old default was 32 nodes of one core. The new code (1ed388e)
also has warm gates and a new balancer. Its two shapes gave the same bits.

| | Before, 32 × 1 | Now, 32 × 1 | Now, 1 × 32 | Times the bound, 1 × 32 |
|---|---|---|---|---|
| `lab`, 512 qubits, cap 64 | 4.7, 4.5, 4.3 | 4.6, 4.5, 4.5 | 3.8, 3.7, 3.5 | 1.07 to 1.08 |
| `hotspot`, 160 layers | 10.4, 9.1, 8.3 | 7.9, 7.2, 7.9 | 7.0, 6.8, 6.3 | 1.11 to 1.13 |
| `windows`, 120 layers | 6.2, 4.8, 4.8 | 5.0, 4.8, 4.4 | 3.8, 3.9, 3.6 | 1.12 to 1.14 |
| `front`, 800 layers | 3.2, 3.2, 3.1 | **3.7, 3.5, 3.4** | 1.6, 1.6, 1.5 | 1.35 to 1.48 |

On 32 nodes the gates of `front` are 9 to 14% **slower** than before, though its whole job is not (5.1 to 5.5 s against 5.4 to 5.9).
The cause was [found later](../balancing/short-runs.md#front-on-32-nodes-of-one-core), in the planner.

## Urgency
A gate at a cut, or far behind, used to take cores from other gates. It had never shown a gain on one host. We tried it where it
should matter most, at bond 1,024 on 4 nodes of 8 threads with links of 10 Gbit/s, and removed it. Small changes to the kernel
also lie between these two commits. It was not tried on separate machines.

| Seconds of gates | With (923cf94) | Without | Times the bound, without |
|---|---|---|---|
| `jump`, 96 qubits | 9.8, 8.2, 9.4 | 9.1, 9.0, 9.0 | 1.62 to 1.66 |
| `moving`, 300 qubits, 88 layers | 8.7, 8.0, 8.3 | 7.3, 7.8, 7.4 | 1.35 to 1.37 |

`jump` misses the 1.4 that we wanted. Its bound is its critical path, which assumes that each gate on it has all of a node's cores.

## One long chain of gates
`chain` on one node of 4 threads, seconds for the whole job, two runs in turn with release 0.1:

| Cap | 1 | 4 | 16 | 64 |
|---|---|---|---|---|
| 0.1 | 3.6, 3.3 | 3.8, 3.7 | 7.1, 8.5 | 9.1, 8.9 |
| Now | 2.2, 2.2 | 2.5, 2.8 | 6.0, 7.1 | 5.5, 5.9 |

It was checked again with default settings on six cores of a busy Xeon, in 14 cases with caps from 1 to 512 and from 38 to 150,000 gates. Each ran
three times in turn with 0.1, at 7d6cd4f or soon after. All 42 jobs were quicker, and took 0.47 to 0.90 of 0.1's time.
On two cores, eight of nine were quicker. The other, at cap 1, took 2.88 s against 2.76.
