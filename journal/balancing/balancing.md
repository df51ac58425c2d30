# The cuts follow a forecast, not the cost of the last layer

This describes release 0.1, with the model and the rivals of 5b088a6. [measured-balancing.md](measured-balancing.md) goes on from it.

## The problem
When bonds in one region double, its gates cost seven times as much, and every other node soon waits for it. Moving
a site is cheap, less than one of its gates, so the question is only where the cuts should be. The prototype
partitioned the measured cost of one layer, and reached 82% of the limit on 32 cores but 35% on 96 machines.

We could not borrow 96 machines for every guess, so we built `benchmarks/balance_model.py`. It runs the real balancer
and the nodes' rules on modelled time: 1,500 qubits, 400 layers, one-core nodes whose speeds differ by up to 1.5
times, reports 50 ms old, commits of 15 ms, and a transfer that costs each end 0.15 ms + 2 ms a MiB and the wire
1 ms + 4 ms a MiB. **Figures are from that model, as the mean of three or four seeds, unless they are marked real.**

## Options
1. **Fixed**, even cuts.
2. **Diffusion.** Neighbours even out their loads twenty times a second.
3. **Greedy**, as in the prototype: the exact least bottleneck for the present cost of one layer, here with learnt
   speeds added.
4. **Forecast.** Move each bond by the same share of its way to the horizon, counting its real gates. Cap each bond at
   the pace of its own dependent gates, and give what is left to the others. Partition that exactly, with the cost of
   each cut, and share out the slack.

Efficiency on 32 / 96 nodes, running up to 384 layers ahead:

| Circuit | Fixed | Diffusion | Greedy | Forecast |
|---|---|---|---|---|
| lab | 78 / 70 | 86 / 78 | 94 / 84 | **95 / 87** |
| hotspot | 16 / 14 | 64 / 35 | 71 / 45 | **80 / 55** |
| regions | 7 / 10 | 27 / 22 | 63 / 44 | **65 / 45** |
| idle | 35 / 28 | 39 / 32 | 49 / 41 | **79 / 53** |
| staircase | 32 / 26 | 26 / 16 | 42 / 34 | **78 / 46** |

Diffusion needs hundreds of moves to bring nodes from the far end of the chain, and by then the hot spot has gone.
Both reactive policies pay for bonds that have no gates to run.

## On real processes
`benchmarks/balance.py` on 32 virtual cores of an AMD EPYC, 1,500 qubits, checkpoints and encryption on, one run each:

| Circuit | Gates | Efficiency | Layouts | Aim |
|---|---|---|---|---|
| hotspot | 21.5 s | 78% | 24 | 75%, better 85%. It was 85% in 60 s with the baseline's gates |
| regions | 20.5 s | 78% | 17 | 70% |
| staircase | 30.6 s | 80% | 49 | 70% |
| idle | 27.2 s | 72% | 52 | 70% |
| front | 19.6 s | **59%** | 35 | 70%: missed |
| lab | 26.5 s | 92% | 41 | |
| lab, one node stopped for three quarters of the time | 26.9 s | 91% | 45 | Its lost share is 2.3% |

On another seed, while the host kept its cores waiting more, hotspot took 24.0 s at 74%, against 86.0 s with fixed cuts:
3.6 times as fast, in the same bits. On four nodes of a busy host, all five uneven circuits ended in the reference's bits,
with moving and with fixed cuts.

The front is narrow at first, so bound by its critical path and its round trips, and wide later, so bound by its work.
The limit is the larger of the two over the whole run, while the run pays for one after the other.

The cuts do move on `lab`, because the cores really differ: their measured speeds were up to 1.7 times apart, and drifted.
Two runs each way, in turn, took 28.2 and 28.7 s with moving cuts, and 30.5 and 31.6 s with fixed ones. On equal nodes the
model gives 95.5% against 94.7%.

**The jump.** A region of 24 sites went from bond 64 to 1,024. The region had 20 nodes half a second after the status first
showed it growing (polling the status lags by about as much), before the first gate at 1,024 could have ended. The
gates took 113.5 s against a critical path of 108.5 s.

## Why hotspot is hard on 96 machines
A hot region has 30 large gates abreast, so it can use about 30 nodes. One after another, the four episodes take
longer than the limit; they reach it only by overlapping, and that needs the cold chain to run a hundred layers
ahead and meet the next one. Greedy works against this twice. Its bottleneck is a single large gate, so it gives
the region 60 nodes, half of which wait for their neighbours. And it fills the cold nodes to that bottleneck, leaving
up to 15 nodes empty, so the cold chain is hardly faster than the hot spot.

With the prototype's gate times the model gives 51% for its policy and 67% for the forecast. So the policy explains 16
points. The model does not reproduce the other 16, down to the real 35%, and we have not found them.

The native kernel then made gates about three times as fast, and the same balancer fell from 67% to 55%, in a much
shorter run. A hot cycle is now 45 ms of gates and 19 ms of travel, which the limit does not count. With all nodes
equally fast it would be 57%. Getting to 70% needs a faster wire or two cores on a gate, not better cuts.

## What else mattered
- **Scouting.** Cheap bonds are hurried by the fourth root of their cheapness. It was meant to find hot spots early on
  96 nodes, where it did nothing. It took 32 nodes from 72% to 80%. We think that episodes then overlap, so that a
  node has more large gates and fewer cuts for each.
- **A short look ahead.** A forecast covers 15% of the way to the horizon. At 90% it averages a hot spot away: 74 / 41.
- **Aim at the horizon.** Giving every bond some work "for when the horizon moves" spread the nodes over the part of a
  staircase that could not start yet: 58% against 88%, with the baseline's gate times.
- **The gates just ahead, not all the gates left.** With shares in proportion to what was left, a stretch that was
  ending got ever fewer cores while the next waited for it: 66% against 76% on 2,000 layers of `idle`.
- **Spread thinly.** We first filled nodes to 75% when the critical path set the pace, and left the rest out. On a real
  spreading front that left 700 cheap sites on a node with the hot edge, and made every move cost 0.1 s. Nodes are now
  left out only below 30%, and a run that one node can do as fast as a round trip stays on one.
- **Move when staying has cost more than moving would** (Nicol and Saltz), ignoring gains under 3%. With a fixed second
  of memory for speeds, noisy gates of 0.25 s caused 132 moves in 42 simulated seconds; watching for 30 gates, 31.

## What lost
- **Light cones.** A bond cannot outrun its distance from a hot spot, and the first forecast said so with a min-plus
  envelope. It changed no figure by more than a point: a bond that is held back lags, and the lag is already seen.
  Removed in 159c300. An iterated version gained two points on one circuit for twice the time, and was not kept.
- **The fastest nodes on the critical path** (10b41a3): 57.7% against 56.1% on 96 nodes, and nothing on 32. Not worth
  giving up a fixed order, which keeps a machine's nodes side by side and is the same under a new leader.
- **Correcting the cost model by size.** Making it wrong by 2.4 times between bonds 32 and 256 cost hotspot at most
  three points, because a node's learnt speed absorbs the error for whatever it holds. So we did not build it.

## Costs and limits
One decision takes about a millisecond at 1,500 sites on a warm core, and is made 4 to 20 times a second. The program
carries a coarse census of its gates, because reading each bond's layers would stop the coordinator for half a second.
A layout goes whole to every node, so a move is charged for the square of the nodes, one second at 1,000.
Small chains with idle stretches do less well: `idle` on four real nodes of a busy host reached 55% and 66%. The model
gives 68% there when running 512 layers ahead and 80% at 128; a shorter look ahead did not help, and we do not know why.
The forecast does not look at the gates' matrices, so it sees growth only once it has begun.
