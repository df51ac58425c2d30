# Large sites are saved every layer or two

## The problem
In [the real run at the target's size](../testing/the-targets-size.md), a lost machine cost about 235 s, so eight an hour would take half of the speed.
Most of that was discarded work: checkpoints came every 110 s, and were as old again when they were committed. The aim was 15% at 10 Gbit/s and 25% at 2, for at most 3% of a calm run.

## The model
`python -m tests.simulation.large_losses` has 24 machines with two sites of 2 GiB each, and layers of about 30 s. It used to be kind, and gave 21 to 23%. Each shard had a disk of its own, copies never met a site,
loading took no time, and to the leader a shard had a few hundred bytes. Now sites, shards and copies share each machine's link and its disk of 400 MB/s, and saving takes CPU time from the gates (`harness/hardware.py`).

Three of the model's own faults showed on the way, and each had made a loss dearer. Its ticks were so long that the leader took itself for paused, and waited 16 s for 10. Its nodes claimed random speeds for their links,
so that a spare was often refused. And it read every shard from the disk, although the newest checkpoint is in the page cache.

`BONDCHAIN_LINK` now slows copies too. A copy takes half of the link from the sites that cross meanwhile. Disks are not slowed.

## What was built

| Change | Why |
|---|---|
| Two pending checkpoints, for sites that are too large to retain | One lives for three or four layers from its naming to its commit. Serials and layers rise together, so a site still needs only one mark |
| One formula for the interval: Young's, with the CPU time of saving as the cost, and a loss each hour until more are seen | The calm rule took a hundred times the longest write, as if gates stood still while a disk works |
| A restart takes the cuts of the checkpoint, and a spare the lost range. A site is loaded by the neighbour that saved it | All others then load from their own disks |
| Copies give way to sites, but keep 25 MB/s | Without that, a checkpoint every 40 s cost a calm run 38% at 2 Gbit/s, and with it 4% |
| A large shard is served from the page cache before its `fsync` | A checkpoint waited for two disks in turn |
| Values that the page cache has are let go before a gate waits for the disk | That wait cost 13% at a checkpoint every 40 s: 807 s against 713 s, and 698 s with no checkpoint |
| The disk begins on a copy while the rest arrives | On this host's fast disk, the last `fsync` of 1 GiB fell from 0.27 s to 0.01 s |
| The copies of a dropped checkpoint are called off, and a copy under way keeps its receiver | A machine that joined or fell silent changed the ring, so all copies were ordered twice, just as the spare needed the links |
| Large sites stay within two layers until the slowest has had a gate | While the spare loaded, the others ran six layers ahead, and the next checkpoint came 250 s after the restart |
| The balancer plans for the bonds that growth foretells | See below |

Those figures are simulated, on 12 machines, but for the `fsync`.

## What it gave
Three seeds, on 24 machines over 60 layers. A loss's cost includes that of the sooner checkpoints that follow it.

| | 10 Gbit/s | 2 Gbit/s |
|---|---|---|
| Now | 85 s, or 19% | 126 s, or 28% |
| The aim | 15% | 25% |

## Laying out for the coming bonds
`python -m benchmarks.balance_model narrow --machines 47 --link 0.8,0.8 --spread 0.1` is a quench on 120 sites, whose largest have 1.3 GB. These are modelled seconds of gates, with the leader's tick at 0.25 s.

| Gbit/s | Following the bonds | With the outlook | Knowing the last bonds |
|---|---|---|---|
| 0.8, four seeds | 686, 695, 779, 704 | 563, 553, 553, 548 | 563 for the first |
| 2, two seeds | 463, 470 | 456, 455 | 490 for the first |
| 10, one seed | 419 | 419 | 412 |

The outlook counts only for sites that would take a second to cross a link, so no benchmark on one host meets it. We first also left it out while sites were a thousand times smaller than that, to save its millisecond.
The regret from those layers then paid for one move to 23 machines, which the forecast could not tell from 45, and the run took 621 to 661 s. So that forecast is still weak on slow links.

## Wrong guesses, and what lost
- **Two pending checkpoints and a shorter interval gained nothing by themselves:** 24% after, 23% before, on 12 machines. The wait for the disk, the doubled copies and the run ahead of the spare ate it all.
- **A flag on each transfer to make it give way** was built first (commit 06e77dd1). It could not change once somebody began to wait for that checkpoint. Each node now decides for each chunk, from its own orders.
- **A higher floor for copies that give way** hardly made checkpoints younger at 2 Gbit/s. With 25, 50 and 80 MB/s their mean age was 81, 77 and 74 s, and the calm run took 899, 914 and 956 s.
- **Serving a shard from the sites in memory,** as a machine with a sick disk does, was not built. It encodes each shard three more times, and keeps the sites until a copy that gives way has ended.
- **Letting copies give way to other copies too** was not built. One slow download would then hold every checkpoint at the floor.
