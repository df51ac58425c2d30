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

| | 10 Gbit/s, before | Now | 2 Gbit/s, before | Now |
|---|---|---|---|---|
| Undisturbed | 1,901 s | 1,761 s | 2,366 s | 2,137 s |
| Eight losses an hour | 2,329 to 2,419 s | 2,141 to 2,175 s | 3,405 to 3,843 s | 2,758 to 3,111 s |
| A loss costs | 90 s | 80 s | 166 s | 120 s |
| Speed lost | 20% | **18%** | 37% | **27%** |

"Before" is the code without these changes, in today's model. Each share is of its own undisturbed run, and the old one was already slowed by its checkpoints.
Against no checkpoints at all, the default now costs a calm run 0.6% at 10 Gbit/s and 1.6% at 2, on 12 machines. A calm run of this job is saved only every three layers, since 4 GiB for 8 cores put the interval at its limit of 100 s.

**Both aims are missed.** At 10 Gbit/s each disk needs 21 s for a checkpoint's shards and copies, so the newest is about 40 s old on average however often one is named. The silence and the spare's fetch take 20 s more.
At 2 Gbit/s a restart takes 40 to 75 s, as the spare's fetch shares its source's link with repairs and with sites. In this model every machine owns sites. Machines without any could take the copies, which nothing prefers yet.

The steps were not each measured alone with losses. In the order of building, on 12 machines and while the model was still being mended, the share lost was:

| | 10 Gbit/s | 2 Gbit/s |
|---|---|---|
| Before | 23% | Not run |
| Two pending, the interval, spares, and giving way | 24% | 37% |
| The checkpoint's own cuts, loading where saved, no needless copies, and no running ahead of the spare | 23% | 30% |
| Serving before the `fsync`, letting values go, and writing a copy as it arrives | 18% | 22% |

On real processes, `BONDCHAIN_LINK=1,0.2 python -m benchmarks.large_bonds hubbard --qubits 28 --bond 3072 --layers 12 -- --nodes 4 --threads 1` took 18.6 and 19.7 s with no checkpoint, 18.5 and 19.1 s by default,
and 18.9 and 18.1 s with one every second. That was a shared host. At bond 6,144 and 2 Gbit/s nearly every layer was saved, and with a node killed the digest was that of one node alone.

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
- **The spare's copy as the repair** (5e6a04be) shortened four restarts at 2 Gbit/s from 62 s to 53 on average. But a repair that is ordered a tick earlier still runs beside it, so it was taken back.
- **At most four leftovers that a run has made up for** (72e69654) met the aim of six, where six changes of leader leave 18 in release 0.3. It was taken back. No leader can tell an earlier leader's checkpoint from one that a shelved
  store still names, and the simulator's observer lets those go only after a day or on a full disk. [A later design](few-leftovers.md) has a limit.

## A try at breaking it
A model that did not write the code read it for a torn or falsely saved checkpoint, and found none. It then ran a random brickwork of 24 qubits on real processes, with `--nodes 4 --machines 4 --grace 3` and `BONDCHAIN_LINK`.
A fault killed a node, killed it and cut its half-written files short, paused it for 1 to 8 s, or killed every process and ran the command again.

| Sites | Runs | Faults | On a node whose shard waited for its `fsync` |
|---|---|---|---|
| Bond 1,100, the largest of 39 MB, at 2 Gbit/s, saved every 3 or 5 s | 6 | 38 | 27 |
| Bond 128 at 0.5 Gbit/s, saved every 0.3 s. The limits of size were scaled down, and each `fsync` of a shard was put off by up to 2 s | 7 | 70 | 68 |

All 13 ended with the reference's digest, and `verify` passed. After 20 of the kills of every process, each shard of the newest checkpoint was hashed on the disks: all 80 were whole on two machines.
The scaled runs offered about 2,000 shards early, let the values of 1,100 writes go, and took up 1,500 plans with two pending checkpoints.

Not tried: a real loss of the page cache, an `fsync` that fails, and a fifth machine as a spare. At full size no count was kept of those paths, and the sites were too few for values to be let go.
