# The balancer measures its links, and chooses the swings and the number of nodes from them

This continues [measured-balancing.md](measured-balancing.md). The forecast, the partitioner and the cheap moves stay.
[short-runs.md](short-runs.md) has later corrections: to the first layout, to the 3 ms of a crossing, and to moves in short runs.

## The problem
Three million gates of a disordered chain took 24 s on 8 machines and 27 s on 96. The balancer's link was a constant, so it took every
machine that it was given. [Swings](../cores/tiles.md) made this sharper: a swing needs a wide range, so a node too many now makes every cut slower.

## The cost model
`protocol/placement/crossing.py`. A layer takes the longest of three times: the busiest node's gates over its cores; one site over the link; and a
gate plus (delay + message) / swing. Only the first falls as nodes are added. A run gets as many nodes as its work keeps 70% busy at
that pace, and fewer for as long as that is predicted to be faster. Nodes that nobody else wants also take ranges of 32 sites or more, in
case a hot spot appears there. A circuit with one gate in a layer meets every cut in turn, so there the waits add up.

It replaced a constant round trip, a constant price for a byte, the rules `SPARSEST` and `_costliest_pair_s`, a special case for one
node, and `forecast.Growth`, which had never shown a gain.

## Measuring
Each node times a few bytes and two bursts of 1 MiB against two other machines: at its start, and then ever less often, down to every 30 s.
We did not build the alternative, to time the run's own packets: a run of three seconds needs its first layout right, and idle nodes would have
no figure. With two partners, a bad link is blamed on the node that has it. That node is left out unless the gates are large enough to hide it.
Virtual machines measured 0.85 to 2 Gbit/s and round trips of 0.8 to 1.1 ms. `BONDCHAIN_LINK=1,2` on one host measured as 0.88 Gbit/s and 2.4 ms.

For slow links on one host we first tried `netem`, which our kernel lacked. A delay line in the node needs no privileges, but slows only packets.

## What real runs corrected
Each of these was wrong in the first version (ee3e336), and the model had not shown it.

| Seen | Cause | Now |
|---|---|---|
| A swing took 2 to 5 ms more than the link's delay, on 2 to 8 nodes with fixed cuts | A site waits for the end of a tile, a core and the interpreter | Every crossing counts 3 ms more. We had guessed 0.5 |
| On an even load, 75 layouts in 25 s on three machines, each "saving" 10 to 28% | A bond got 2% more for each layer of lag. At 400 layers a second, 15 layers are noise, and the feedback swung from limit to limit | Lag is made up over 4 s or 50 layers, and that of 0.1 s is ignored. On one host, 27 layouts became 12 in the same time |
| The present cuts always looked slow | A site that crosses a cut is often in neither node's report, and seemed to lag by hundreds of layers | It is taken to have kept up with its neighbours. In the model, 6% on 96 machines |
| On 24 machines, `windows` took 1.67 s with six layouts and 0.87 s with even cuts; `hotspot` 1.09 against 0.74 s; the disordered chain 4.0 and 4.4 against 3.65 s | A move was priced at 30 ms, and cost about 150 | Its price grows with the links' delay |

The last row's cure was tried only in the model when this was written. [docs/performance.md](../../docs/performance.md) has what was measured since: `windows` on 24 machines
went from 1.9 to 1.4 times the time of even cuts, and `hotspot` from 1.5 to 1.2.

## In the model
`benchmarks/balance_model.py` no longer runs real nodes, whose gates are now native. It steps all sites at once with NumPy. **These are
modelled seconds,** at 554b46e: 8 cores a machine, 1 Gbit/s, a round trip of 2 ms, speeds that differ by 20%, two seeds. The old balancer and the
even cuts have swings of a third of a range.

| Case | Old balancer on 8; 24; 96 | Even cuts | New | Machines used of 96 |
|---|---|---|---|---|
| disordered | 3.3; 5.1; 6.9 | 3.8; 3.3; 7.0 | 3.0; 2.8; 3.0 | 16 |
| fsim | 1.75; 0.98; 1.43 | 2.14; 0.96; 1.44 | 1.82; 0.97; 0.85 | 41 |
| lab, cap 8 | 1.10; 1.40; 1.40 | 0.80; 1.39; 4.20 | 0.73; 0.74; 0.76 | 8 |
| hopping, cap 1,024 | 34.6; 12.3; 4.1 | 33.4; 12.7; 3.9 | 29.9; 11.1; 3.4 | 96 |
| jump | 50; 30; 23 | 195; 164; 62 | 48; 24; 20 | 58 |
| hotspot | 7.7; 4.6; 4.5 | 15.9; 11.2; 4.3 | 7.0; 4.4; 3.6 | 34 |
| windows | 2.8; 2.1; 1.6 | 3.5; 2.3; **1.1** | 2.6; 1.8; **1.4** | 56 |
| front | **2.1**; 2.1; 1.9 | 5.8; 2.3; 1.9 | **2.4**; 1.8; 1.6 | 39 |

With the dearer moves, the disordered chain on 96 takes longer to gather: 3.3 s at 2 Gbit/s, where it had taken 2.5.

Variants, each on five to eleven cases, where two seeds differ by about 5%:

| Tried | Result |
|---|---|
| A great imbalance is expected to last four layers | Kept. `jump` on 24 had waited 8.8 s before it moved, and went from 33 to 25 s. For small imbalances too, it made 152 layouts of `lab` for nothing |
| Avoiding the bonds that would make slow cuts | Kept, as a second candidate: 4% on narrow hot spots. As the only one it left ranges too narrow to swing |
| Swings of up to 0.5, 0.6, 0.8 and 1 times a range | 0.6 was best, by 2 to 4% |
| The fastest, the largest or the smallest swing that will do | No difference. The fastest jumped between 2 and 32 on ties, so cuts now prefer 16 |
| Limiting a bond's forecast by its light cone | 2%, within the noise, as in release 0.1. Dropped |
| No scouting | `hotspot` lost 8%. It stays |

## Hot regions at bond 1,024, on links of 10 Gbit/s
The aim was 1.4 times the bound, and both cases miss it. Three runs each at 3edacfd, on a quiet host of 32 AMD cores as four nodes of eight
threads, with `BONDCHAIN_LINK=10,0.2`:

| | Seconds of gates | Times the bound |
|---|---|---|
| `jump`, 96 qubits, double precision | 17.7, 17.2, 17.9 | 1.67, 1.58, 1.70 |
| `moving`, 300 qubits | 13.1, 13.1, 12.8 | 1.41, 1.43, 1.41 |

On eight cores a smaller `jump` took 1.18 times the bound on one node, and 1.65 on two. We take it that a region has only a handful of its largest
gates in a layer, which whole sites cannot share evenly among nodes, and that a node cannot lend its cores to another. [Traces](hot-regions.md) have since shown that this is the smaller part.

## Small runs beside a large one
Shares were turned into nodes afresh at each tick, so every small run pushed a large one off a node, and it moved back a second later.
Now a running run shares its nodes with small or brief ones, and leaves only after they have wanted some for 3 s more than they have not
(`protocol/placement/steadiness.py`). A node on which a small run has started is not taken back for 15 s. Small runs first go to nodes that no run uses.

On eight nodes of one core, with a small run every 1.5 s, one run each:

| | Large run | Pushed off a node | Times that its state moved | Small runs, median |
|---|---|---|---|---|
| 23a2faa | 22.5 s | 14 | 16.5 | 0.62 s |
| Now | 19.3 s | 0 | 1.8 | 0.83 s |

So a small run pays for sharing a core. At first large newcomers shared too. A scripted fault test then found one held up by the other's
spinning task, so a run that will last gets its own nodes at once.

## Limits
The model has one link for the whole cluster, the median, and knows nothing of racks. A link that gets worse is noticed only once its node
has no run. When fewer machines are needed, it does not pick the fastest.
