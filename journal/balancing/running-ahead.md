# Sites run up to ten seconds ahead, and the lowest clock goes first

The ten seconds have [since become forty](roaming-regions.md#what-changed). A checkpoint can now also be taken behind the fastest site, so running ahead no longer adds as much to what a crash loses: see [unsaved-work.md](../saving/unsaved-work.md).

## The problem
Sites that run ahead hide a hot spot: they use the cores that it cannot. But a checkpoint is named ahead of the fastest
site and is whole only when the slowest gets there, so the lead adds to the work that a crash loses.

## The bound
Efficiency in `benchmarks/balance_model.py` on 32 / 96 nodes (see [balancing.md](balancing.md)):

| Layers ahead | 8 | 32 | 128 | 512 |
|---|---|---|---|---|
| hotspot | 65 / 30 | 71 / 35 | 79 / 51 | 80 / 55 |
| staircase | 29 / 10 | 57 / 24 | 70 / 37 | 79 / 50 |
| hotspot on 32 real cores, one run each | 67, in 23.4 s | 73, in 21.3 s | 76, in 20.9 s | 77, in 20.3 s |

The real runs lose less at short bounds because of the floor of one second, below.

The gain is counted in layers, as a hot spot lasts some number of them, and the loss in seconds. So the default is
the layers of ten seconds at the slowest site's pace, kept between 128 and 512. Slow runs get 128, which at bond 1,024
is minutes; but the lead is taken up only under an uneven load, and on `lab` real sites stayed within 35 layers of each
other. `--run-ahead` sets the bound. It is never less than one second of the run, or nodes would wait for orders.

## Which ready gate goes first
The design said the lowest layer. In a staircase that lets later sweeps catch up with the first inside each node, so the
next node gets nothing until a whole triangle is done.

| Order | staircase, 400 layers, 32 / 96 nodes | staircase, 1,200 layers, 32 nodes | patches of sparse gates, 32 nodes |
|---|---|---|---|
| Lowest layer | 65 / 40 | 85 | 92 |
| Most gates left (72dc918) | 78 / 46 | 86 | 90 |
| **Lowest clock** | 78 / 46 | 86 | 89 |

First come, first served lost early: 43% against 73% on the staircase. In brickwork the three orders above are the same.
"Most gates left" leaves the end of a staircase, or a site with few gates, until nothing else is ready, and the horizon
waits for it. The lowest clock hurries sparse sites instead, and needs no look-up. It costs up to three points on the
sparse patches, and gains thirteen on a short staircase.

## A wrong guess
With fixed cuts a staircase wants a lead as long as the chain (70% against 40%), and we nearly added the program's skew
to the bound. Moving the cuts along with the band of active gates does better with a short lead, and keeps checkpoints coming.
