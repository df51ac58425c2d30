# A node keeps the pages that it frees

## The problem

The runs on separate machines always had a few that their hosts seemed to rob, "each just as it was first given large sites". So we had touched each machine's memory once before a run.
That was useless. On two of those machines, filling a fresh array of 2 GiB took:

| After the last one was freed | At first | At once | After 3 s | After 8 s |
|---|---|---|---|---|
| Seconds | 4.7, 3.3 | 0.17, 0.13 | 3.9, 4.7 | 3.5, 4.6 |

A guest reports pages that have been free for two seconds, and its host takes them back. Touching them again costs 2 s a GiB, on whichever thread comes first.
A member of a group mapped every cargo, operand, row, scratch and bundle anew: 5 GiB in 30 s. The kernel's spares did not help, since they lasted only during a call, and NumPy's arrays never had any.

## The options

| Option | Outcome |
|---|---|
| Tell glibc to keep its heap | Each thread has a heap, a cargo is freed by another thread than made it, and nothing would bound it. Argued |
| Keep pages, but mark them `MADV_FREE`, so that the system may take them | A page that is used again stays on the list of inactive files until the system looks at it. The budget would count it as free, and be killed. Argued |
| Put an array together from several spares by `mremap` | [Too many mappings](memory.md#a-gate-in-less-room) |
| **One list of spares, which are split and joined, and which large arrays share with the kernel** | Chosen. If none is large enough, the largest grows |

To the system a spare is in use. So a node keeps them only while half of its memory and half of the machine's are free, and looks twice a second. A task that would not fit makes it give up all.
They go after two minutes without use, and 5 s after the last run. The figures that the leader gets leave them out.

## What it gains

[The chain of 36 qubits on 24 machines](../testing/shorter-layers-on-real-machines.md), once each, on different hosts. The digests were equal.

| | 71eedc1b | aba6eff7 |
|---|---|---|
| Seconds | 235 | 223 |
| CPU seconds of gates | 18,597 | 17,526 |
| The last reading, seconds | 19.6 | 15.9 |
| Fresh huge pages of a node | 5 GiB in 30 s | 10 GiB in the whole run |

Hosts differ by as much, so only the last row is certain. A third run, on yet other hosts, took 271 s where 71eedc1b took 260, with a worse layout. On one busy host, a hot region at 2,048 on four nodes spent 15 s in the system, where it had spent 32.

**What we guessed wrong:** that the 13% of a machine's busy time that goes to the system were all page faults. Most of it stayed. Threads that wait for work call `sched_yield`, and the tunnels' packets count there too.

## What it costs

A busy node's resident memory can be up to half of its share, where it needs less. A large tensor is rounded up to 2 MiB while spares are allowed.
On a host with several nodes, one that needs over half of the machine at once can be refused for the others' spares, and is then treated as if another program held them.
