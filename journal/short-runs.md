# Short runs keep an even first layout, and a move waits for the one before

This continues [measured-links.md](measured-links.md).

## Balancing made short runs slower
On 8 and 24 machines of 8 cores, runs of one or two seconds took 15 to 70% longer with balancing than with `--no-balance`.
We suspected too few machines, or the horizon. The histories of those runs showed three other causes.

| Seen in the histories | Cause | Now |
|---|---|---|
| `fsim` made no move, and took 2.2 s against 1.7. One range had 22 to 26 sites, where the mean was 62 | A node was judged by its timings in earlier runs. That one had been slow, so it got a narrow range, whose cuts could swing only 8 layers. But these runs wait for the cuts, and their cores are busy for a third of the time | Timings from before a run do not count. That removes a constant |
| `lab` at cap 8 began on 16, 8 and 11 of 24 machines, in three runs in a row | The same timings corrected the cost of a gate, so the circuits that ran before chose the number of machines | The same cure. It begins on 9 |
| `windows` and `hotspot` moved most of the chain after 0.6 s, expecting to save 50 to 70%. Even cuts were done after 0.75 to 0.85 s | The forecast expects a hot spot to last. Moving once staying has cost as much is a good rule for a long run, but it can double the time of a short one | A run is not balanced while a move's fixed price is over a tenth of its expected length |
| Those two also left a node "for a slow link" after 0.15 s | That move counted as forced, so it had no price | The same cure |

The fixed price grows with the links' delay. So the rule holds back runs of under 1.7 s on those machines, and of under 0.3 s on one host.
Draining and shortage of memory are not held back. A run's length is expected from the pace of its slowest site so far. We first took the mean of all sites,
but cheap sites reach their last layer early, and so a long run looked short.

**What it costs.** A run of about two seconds now moves later, also where an early move was right. These are **modelled** seconds
(`benchmarks/balance_model.py`, 24 machines, 2 Gbit/s, a round trip of 1 ms). The first three columns are means of five seeds. The last two are one seed
on 8 machines, with gates made cheaper so that the runs last about as long as the real ones.

| | `jump` | `front` | `windows` | `windows`, 120 layers | `hotspot`, 80 layers |
|---|---|---|---|---|---|
| Before | 21.0 | 1.63 | 1.67 | 0.64 | 0.86 |
| Now | 21.7 | 1.96 | 1.79 | 0.59 | 0.75 |
| By the mean of all sites, one seed | 22.6 | 2.02 | 2.05 | 0.59 | 0.75 |

`front` takes 2.30 with even cuts, so it keeps half its gain. A machine that is really slow now gets an even share at first, until it has been timed.
The rule leaves out the time that sites travel, since that would hold back `jump` for many seconds. So a run of two or three seconds whose hot spot
ends just after a move can still lose more than a tenth.

MEASURED

**Tried, and dropped.** A first horizon as far as the run would get in a second with every bond at the cap: `lab` at cap 8 took 0.52 to 0.55 s with it,
and 0.50 to 0.59 without, on four nodes of 8 threads with slow links. Limiting swings to 16 cost that run 15%, and a limit of 32 changed nothing.

**Tried without, and kept.** In the model, with four seeds, `front` on 32 nodes of one core took 11% longer without `Fronts`, and 9% longer without
the reserve for spare nodes.

## `front` on 32 nodes of one core
It had become 9 to 14% slower than at 23a2faa. The planner counted 3 ms of handling for every crossing, so it gave the hot region ranges of 5 to 7 sites, where 23a2faa
gave 3 or 4, and left the other nodes nearly idle. But a node of one thread that holds a few hot sites has no queue for its interpreter or its cores. Handling is now 0.5 ms
for each thread, up to the 3 ms. Seconds of gates on 32 quiet cores (EPYC), with the variants in turn on one running cluster:

| | Three runs | Layouts |
|---|---|---|
| 23a2faa, the better of two each time | 3.07, 3.23, 2.99 | 19 or 20 |
| Handling of 3 ms | 3.07, 3.03, 2.83 | 8 to 10 |
| ... and moves that do not wait for the one before | 3.10, 2.96, 3.10 | 8 or 9 |
| ... or moves at a third of the price | 2.88, 2.65, 2.97 | 11 to 13 |
| **Handling of 0.5 ms** | 2.72, 2.69, 2.61 | 8 to 10 |
| ... and moves at a third of the price | 2.82, 2.65, 2.69 | 10 to 13 |
| ... or swings as wide as a range | 3.21, 3.30, 3.10 | 8 or 9 |

Our first guess, that the cuts moved too seldom, explains little.

## A move waits for the one before
[The simulator](bugs-found.md#layouts-that-changed-faster-than-messages) showed that a run crawls if layouts change faster than a message travels. Now each node reports when
it follows the newest layout and the parcels that it sent on adopting it have been acknowledged. Until all have, the balancer is not asked, unless a node has
to be emptied. Waiting only until the nodes had heard of the layout would have been simpler, but large sites travel for seconds after that. The table above shows no cost.

**Sites that are handed to a node that has just died** still cause a rollback, and we see no cheap way round. The sender still has them, but cannot tell whether
the dead node ran a gate on them and passed them on. Asking the node first would cost every move a round of orders, and a death just after its answer would roll back all the same.
