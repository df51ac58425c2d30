# One pool of cores for all gates of a node

*Urgent gates, which took cores from others, [are gone](tiles.md#urgency).*

## The problem
In release 0.1 a gate's share of threads was fixed when it started, and it made and joined its own helper threads.
A machine of the full-size cluster has 8 cores and about 8 gates a layer, so each gate got one thread. When seven had finished and the
next layer needed the eighth, seven cores stood idle and could not help. The median machine was 80% busy.

*Efficiency* hid this. Its critical path was summed with the threads that gates happened to get, so a gate that ran
alone on one thread made the limit look as bad as the run.

## The design
A process has as many *cores* as the node has threads, and a thread computes only while it holds one
(`mps/kernel/work.c`). A gate offers its products and other loops as small tasks. A core that has nothing of its own takes
a helper thread to those tasks. A gate that waits for its last tasks gives up its core meanwhile. The readout's products
and the blocks of a symmetric gate go the same way, and blocks share again inside.

**Urgency is a deadline.** `NodeSites._is_urgent` marks a gate at a cut, and one that has fallen 16 steps behind the
node's foremost. Urgent work is due when it begins. Other work has a slack of its own modelled cost, and gives its core
to urgent work between two tasks. We first meant to rank gates by their clocks, and dropped that before building it: cheap sites
far ahead of a hot spot would starve until the node took them for hung, and the clocks of two runs on one node cannot be compared.

**Helpers have threads of their own.** The alternative is that a waiting worker runs another gate's task on its own stack.
That needs no handing over of cores, but the worker's own gate, perhaps the urgent one, then waits for a whole foreign block.
This was argued, not measured.

**A gate is cut finely only if someone can help.** `piece_size` looks at the idle cores, since narrow tasks pack their
operands more often. That made task sizes depend on timing, and showed a trap: a product of at most 48 in every
dimension takes another route with other rounding, so a narrow task changed bits. Our usual test gate did not show it. It showed
only when we tried two stages on a small matrix. `tests/mps/kernel/test_pool.py` now compares 1, 3 and 32 cores.

## Which gates should be urgent
Seconds of gates on `lab` at bond 256, with the busy share. On 32 quiet cores (EPYC) as 4 nodes of 8 threads, 128 qubits, two runs; and on
8 cores of a shared host as 2 nodes of 4, 48 qubits, the range of two to five runs.

| Urgent | 32 cores | 8 cores |
|---|---|---|
| None: only idle cores help | 5.2, 4.6 (91, 90%) | 2.0-2.8 |
| At a cut | | 2.3-2.7 |
| At a cut, or 3 steps behind | 5.9, 5.1 (83, 84%) | 2.4-3.1 |
| All, oldest first | 6.9, 6.1 (75, 76%) | 3.5-3.6 |

We had expected urgency to pay. On an even load over loopback it only costs, since a shared gate takes more CPU time than a lone one.
On `jump` and `hotspot` on one node it made no difference. So we raised the lag from 3 to 16, which is not measured, and kept the cuts for
slow links and uneven machines. That they gain there is argued, not shown.

## What the clocks mean
- `kernel_cpu_s` is the CPU time of gates and of their helpers' tasks. Spinning and waiting are measured and taken off. It still
  grows with threads, by a third or more on 8 threads at bond 1,024, as data moves between caches.
- `critical_path_s` sums, along the longest chain of gates, what each gate did alone, plus what it shared divided by the node's
  cores. So it does not depend on how much help a gate really got, and no schedule can beat it. It is too low rather than too high:
  it assumes that shared work spreads evenly.
- *Busy* is `kernel_cpu_s / cores / gates_s`. `benchmarks/job.py` prints it beside the efficiency.

## Memory
A helper keeps 2 to 4 MiB of scratch once it has helped, and there are up to two helpers for each core, because one may wait
inside a block. The node measures its resident memory, so that counts. A worker that waits for memory gives up its
core, which then helps the gate that holds the memory.
