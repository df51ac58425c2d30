# The balancer plans from measured times, and chooses among moves by what they cost

This continues [balancing.md](balancing.md), whose forecast and partitioner stay. [measured-links.md](measured-links.md) goes on from it:
the model is another now, the rule for growth is gone, and lag is [no longer fed back](fewer-rules-for-cuts.md).

## The problem
On 96 machines of 8 cores, release 0.1 kept the median machine 80% busy on an even load, and gave two narrow regions
at bond 1,024 only 13 to 22 machines. Its balancer believed that a gate runs on one core, so a node of eight cores
"needed" eight hot gates. It remembered a machine's speed for 90 s at that bond, while speeds changed faster. And it kept
the nodes in a fixed order and cut the whole chain afresh, so that every change moved most sites. Since then cores have
come to help one another's gates, which makes a half-idle node look several times as fast by the wall time of its gates.

## The model
`benchmarks/balance_model.py` used to restate the nodes' rules by hand, for one core. It now runs a real `NodeSites` for
each node and the real `Progress` and `Balancer`, and imagines only arithmetic, cores and the wire. The logarithm of a
machine's speed wanders with a deviation of 0.12 (0.25 for `lab` and `echo` on 96 x 8) and a memory of 20 s. With the old
balancer it gave 80% for `lab` and 36 to 57 s for `jump`, where the real machines had 80% and 30 s. It does not have
checkpoints, the interpreter's lock, or the rivals of the first study (diffusion and greedy; they are in 5b088a6).

Seconds of gates and the share of the cores' capacity used, **in the model**, as the mean of two seeds:

| Case | Old balancer | New, at 612cdd8 |
|---|---|---|
| lab-96x8 | 164.11 s, 81% | 149.26 s, 89% |
| jump-96x8 | 44.69 s, 9% | 13.00 s, 29% |
| hopping-96x8 | 3.29 s, 70% | 2.64 s, 87% |
| echo-96x8 | 25.59 s, 80% | 22.75 s, 91% |
| hotspot-96 | 6.41 s, 60% | 6.30 s, 61% |
| hotspot-32 | 13.61 s, 85% | 13.66 s, 84% |
| windows-32 | 9.72 s, 82% | 9.64 s, 82% |
| regions-32 | 6.03 s, 62% | 5.70 s, 68% |
| front-32 | 2.21 s, 44% | 1.73 s, 57% |
| lab-32 | 7.41 s, 96% | 7.39 s, 96% |
| idle-32 | 7.60 s, 69% | 6.95 s, 75% |
| staircase-32 | 9.23 s, 76% | 9.05 s, 77% |

## On real processes
Virtual machines of 8 cores, a round trip of 1 ms, checkpoints and encryption on. Seconds of gates, the share of the cores'
time spent in gates, and layouts. **One run each**, and equal runs differed by up to 18%. Each row's runs ended in the same bits.

| Case | Old balancer | New, at 612cdd8 | With the warm-up below |
|---|---|---|---|
| 20 x 8, `lab`, 312 qubits, 26 layers, bond 1,024 | 36.2, 81%, 2 | 33.3, 83%, 29 | |
| 20 x 8, `jump`, 300 qubits, double precision | 15.9, 5%, 2 | 13.5, 6%, 5 | |
| 20 x 8, `echo`, 312 qubits, 160 layers | 20.4, 76%, 7 | 19.5, 77%, 26 | 19.8, 80%, 23 |
| 20 x 8, `hopping`, 312 qubits | 3.35, 63%, 2 | 3.14, 68%, 11 | 3.44 and 2.92, 9 and 8 layouts |
| 32 x 1 on four machines, `lab`, 400 layers, bond 64 | 6.15, 79%, 13 | 5.87, 79%, 25 | |
| The same, `front`, 800 layers, bond 128 | 3.54, 13%, 8 | 2.67, 18%, 22 | |
| The same, `windows`, 300 layers | **7.13**, 67%, 31 | **7.84**, 60%, 64 | |

The last column, and the new figures on 32 x 1, also have the growth rule below and the turns at cuts of [exchange.md](../network/exchange.md).
The real gains are smaller than the model's, and `windows` lost 10% while moving twice as often. So a move is now charged twice
the CPU time of its transfers. Three times costs little in the model (see Variants), but no longer kept ahead of a test's front.
Twice has been timed neither in the model nor on real machines.
With blocks, `front` is only 16 core-seconds of gates; we take it to be bound by round trips.

## What was built
- **Threads.** The forecast's shortest cycle of a bond divides each gate by `cost.speedup`.
- **Timings by size class** (`protocol/placement/speeds.py`). All nodes together say what a class of gates costs, and a node's speed
  is how it compares on its own mix. We first kept one speed for each node, as 0.1 did. Once nodes could change places,
  those that had held tiny gates, whose time is all overhead, came to a hot front branded as slow, and got 4 sites where
  others had 12. Classes took the modelled `front` from 2.12 to 1.90 s. We did not time each bond: a bond stays on one
  node, so its cost and that node's speed cannot be told apart (argued, not built). Single precision is a factor of
  the model instead of a class, as it can differ between gates of one size.
- **Core time is the larger of wall time and CPU time**, summed over the node. The first misses helpers, the second a
  machine that is kept from its cores. Taking the larger for each task would count a core that is lent twice.
- **A speed is remembered for 30 gates of the node**, not of each core.
- **Lag is fed back.** A bond gets 2% more for each layer that it is behind. This corrects whatever the plan gets wrong, and
  it is our way of sharing one site between two machines: the one that holds it falls behind and hands it over. It took
  `lab` on 96 x 8 from 150.6 to 147.1 s and `echo` from 24.1 to 23.7. Cuts that alternate by a schedule were not built:
  whole sites lose half a site in sixteen on average, so they could gain 3% at most, and the feedback has most of that.
- **Cheap moves** (`protocol/placement/options.py`). Besides the best cuts there are the nearest cuts within 0.5, 3 and 10% of the
  best, and the same again after giving each range to the node that holds most of it. The one that saves most wins,
  supposing that the imbalance lasts as long again as it has. A new attempt starts from the last one's layout in the same way.
- **Fronts.** A stretch that has just become hot on one side of a hot region is expected to go on for 0.3 s more.
  `front` went from 1.90 to 1.75 s, and `windows` did not change.
- **Growth and warm-up.** The real `hopping` moved its cuts six times in its first second. We blamed sites that are ahead, and so
  larger, and now expect a chain that grows everywhere to double. That removed no moves on real machines. Then we blamed the
  speeds, which are erratic on a node's first tiny gates, and pull them to the typical for 0.6 s. That removed about two.

## Variants
Seconds in the model, two seeds, with the times that the average site changed its owner in brackets:

| | `hotspot` 96 x 1 | `jump` 96 x 8 | `front` 32 | `windows` 32 |
|---|---|---|---|---|
| As in 612cdd8 | 6.42 (7.5) | 13.2 (1.2) | 1.75 (3.0) | 9.61 (12.8) |
| Nodes keep their order | 6.40 (11.9) | 13.3 (1.3) | 1.73 (4.0) | 9.83 (19.7) |
| No nearest cuts | 6.43 (8.2) | 13.6 (1.8) | 1.65 (3.5) | 9.62 (21.0) |
| Travel charged three times over | 6.56 (5.4) | 12.9 (1.4) | 1.86 (2.4) | 9.69 (9.2) |
| Pace as the root of load² + path², not the larger | 6.43 | 13.1 | 1.73 | 9.65 |
| Scouting by the square root | 6.61 | 13.5 | 1.77 | 9.18 |
| Half the look ahead | 6.54 | 13.1 | 1.75 | 9.57 |

We expected cheap moves to save much time. They move a third fewer sites and save 2% at most, because the new wire makes a
move cheap anyway. They stay for links slower than the model's, and for restarts, where a site that stays is read from
the machine's own disk. Moving at a gain of 1% instead of 3%, with half the memory of speeds, was no better (148.5 s on `lab`).
Looking ahead of a front by layers instead of seconds gained half as much, since the look shrank towards the end of the run.

## What is left
`hotspot` on 96 single cores hardly gains from any of this. An episode is 49 cycles of 50 to 60 ms and needs 30 nodes, so
only three fit at once, and the four take two rounds: we reckon that no cuts can get below 5 s. A cycle goes at the pace of
the slowest of its 30 machines; choosing the fastest for it was not tried again. A front is first bound by its critical path
and then by its work, and efficiency counts only the larger of the two.
