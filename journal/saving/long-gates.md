# A gate of minutes is judged by its count of work, and is stopped when somebody waits

## The problem
The protocol was built for gates of milliseconds to seconds. At bond 32,768 with two charges, one takes a minute on four cores, and a site has over a gigabyte. We read
the code with those figures in mind, and found these faults. None was measured before it was mended.

| What | Why |
|---|---|
| Status stood still, and called the run `running` | It counted whole gates |
| A gate of 300 CPU-seconds that hung was found after eight hours | A task was overdue at 100 times its cost |
| A cancelled run kept its cores and memory, and so did a lost attempt while the next one loaded | Nothing could stop a gate |
| A drained node stayed for several layers | It finished its gates, and then waited for the pending checkpoint to which it had given values |
| A suspension took a layer or more | A checkpoint is a layer, and is named ahead of the fastest site |
| A small job waited for a gate to end, and then for the next after every task of its own | A node had as many tasks as threads, and memory was granted strictly in turn |
| A run was `paused` while a site crossed a sound link | No node computed for 2.5 s |
| The first try at copying a large shard could time out | Its source read it through before it sent a byte, under one lock, and a fetcher waits 5 s |
| Old values of the largest sites took the room for retained values | The slowest sites were retained too |

## What we chose
**Every task has a watch.** The kernel counts its terms there, and a load or a write its bytes. One handle gives status its share done, tells a hang by a count that stands still, and stops the
task. A task that waits for memory counts as getting on while the node's other tasks do. The turns of a list's members already had such a handle, and now use the same.

**A stopped gate goes back to the queue.** Sites are immutable, so nothing has to be undone. Only a drain or notice stops gates of an attempt that goes on. If every move of the cuts did,
a balancer that moved more often than a gate lasts would stop the run for good.

**A small run gets one more thread.** We did not stop a long gate for it: a stream of small jobs would keep that gate from ever ending. Nor did we keep a thread free, which costs an eighth of
a node of eight. The kernel's pool hands the new thread a core between two pieces of a gate. Its memory comes from the 128 MiB that the budget always leaves free. Letting it merely overtake in
the line would not do, as the budget counts a running gate twice, as a reservation and as resident memory, and so sees no room.

**A suspension may lose work.** There were three ways, and none of the others was built:

| Way | Why not |
|---|---|
| Save every site as it stands, at its own layer | A checkpoint is at one gate index. Saved states, `verify` and the first promise all rest on that |
| Retain the whole of the slowest layer | That is a second state in memory, all the time |
| **Go back to the newest checkpoint** | It loses what a crash would. So only an owner's suspension does it, and only within `--max-unsaved` or three layers |

**A run whose checkpoints will not fit is warned, and not failed.** The leader only guesses how the bonds will grow, and the answer needs no checkpoint.

## The simulator
Real sites of gigabytes cannot be simulated by the thousand. So in `tests/simulation/harness/large_bonds.py`, any site with a bond above 2 weighs 2 GiB, and its gates take minutes of virtual time.
It found one fault of the new code: a shard that was being written passed for the node's work, and hid a gate that hung. The first 84 seeds found no other.

## On real processes
All this was on four shared cores, with one run each. `benchmarks/cluster/large_sites.py` takes a Hubbard chain of 32 qubits to bond 32,768, on three nodes of 16 GiB.

| | Undisturbed | With a drain and a kill |
|---|---|---|
| Whole run, and the gates' CPU time | 197 s, 468 s | 240 s, 505 s |
| Longest task | 36 s | 42 s |
| A node's peak | 11.8 GiB | 8.9 GiB |
| From the drain until the node had handed on all its sites | | 10 s |
| The checkpoint that was loaded, and its largest shard | | 4.27 GiB, 1.23 GiB |
| From the kill, in the reading, until work went on | | 3 s |

The bits were the same. So they were in an earlier pair of runs, in which the kill struck a gate, and the drain took 19 s. With eight threads on the four cores, status once called a machine starved.

On one node whose two threads both had such gates, a small job was done 4.7 s after the command that submitted it. The cores were idle 2.5 s after `cancel`, but only 22 s after `suspend`.
The rule then looked only at long gates below the checkpoint's layer. But slower sites may wait for the thread of one beyond it, so those count too now.
It then took 3.7 s, while tests shared the cores.

## Three later repairs
- **A gate that spins** had ten times the patience by the clock, 200 s, as its machine might be starved. It is now also given up once it has used a core for 20 s and a tenth of its cost with no count. Our first version had no such floor,
  and under a grace period of 3 s it restarted a sound run whose small gates were 2,500 times as slow as expected.
- **The time for a move** went by the sizes that the leader had last heard, and a site on a link is in no report. Nodes now say how many bytes they have yet to deliver.
  The leader keeps the largest such figure until the next sign of life: when we did not, it gave up in the instant between the delivery and the report of the sites.
- **`unsaved_s`** was the time since the slowest site had passed the checkpoint, and so left out a hot spot that had run ahead. Each gate's cost is now noted under its layer (`protocol/run/work_by_layer.py`).
  With two hot spots 60 layers apart and a bound of 6 s, status said 15 s and warned, and the restart took 19 s to catch up. Holding the second hot spot back would keep the bound, but idle its machines. That was not built.
