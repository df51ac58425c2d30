# A death costs seconds

## The problem
With a machine killed every 20 s a run kept 13% of its speed. With one every 10 s it kept 3%, and then stopped, because both copies of a shard were gone. The histories showed three causes:

- A death took 12.5 s to notice, although its sockets were closed. Reloading took 0.4 s.
- Checkpoints were 10 s apart whatever failed, and a restart took one at once, when there was nothing to save.
- Repairs began only after the grace period, so a second death could take the last copy.

The least that a death can cost is about a second to notice it and reload, plus half an interval.

## What proves a death
| Option | What became of it |
|---|---|
| A shorter grace period | Not built. Every short pause would cost a rollback (P39) |
| Any broken connection, and then a refusal | Not built. A firewall that rejects does just that, so it would break P39, and at the leader also P40 |
| **An orderly close by the node's host, and then a refusal** | Chosen. A firewall resets a connection, and does not close it |

The verdict only ends attempts and starts repairs, which is always safe. The node's next report undoes it. It leaves the time of the node's last answer alone,
or the leader would seem to reach fewer nodes than its followers, and would decide nothing for two seconds.

A node that crashes is started again by its supervisor, and its successor tells which task killed it. A verdict in between would lose that evidence. Waiting for the successor would add over
a second to each death, and fail on a busy host. So the supervisor keeps the node's port open, and a call is refused only when no successor will come.

**A wrong guess.** The first version noticed no death at all. OpenSSL answers an unexpected end with an alert, the dead node's host answers that with a reset, and the close then looked like a firewall's.

## What else changed
- The interval is Young's, from the run's own lost attempts (`protocol/run/interval.py`). The first loss still costs up to a calm interval.
  A new leader at first forgot the rate. The run's entry now has the times of its last losses.
- The newest checkpoint and the circuit are repaired as soon as a holder is dead or silent. Other files wait for the grace period, or each pause would start thousands of repairs.
- During the grace period, machines fetch the shards that they would load without the silent node.
- After two machines are lost within 30 s, the newest checkpoint gets a third copy for six hours. If 8 of 96 machines die together, and each machine's shards have one set of holders,
  then some shard is out of reach 45 times in 100 with two copies, and 4 times with three. The first such burst meets only two.

## Measured
All figures are local, once each, on four cores of a busy host: three for the machines, and one for the coordinators. The run has 320 qubits, 600 layers and bond 128, and takes 96 s on 8 machines.
Before their first fault, runs differed by 6%. All that finished in the table had the reference's bits.

| Each on top of the last | A death every 20 s | Every 10 s |
|---|---|---|
| No death is noticed (6 machines, the first minute) | | 3,350 gates saved, or about 5% |
| Deaths are noticed, and the four changes above. A checkpoint is priced at three times its write (d63fc512) | 69% | 48% |
| It is priced at its write alone, and the first after a restart comes at half the interval | 68% | 54% |
| The goal | **75%, missed** | 50% |

Noticing a death now takes 0.1 to 0.9 s, where it took 12.5. The shorter interval brought the discarded work from 7 to 10 s a death down to about 3. Early repairs, fetching ahead and third copies were not timed
by themselves. With them, 14 deaths 10 s apart lost no shard, twice.

Six deaths 20 s apart cost 44 s: 7 to notice and reload, 23 of discarded work, of which 7 at the first death, and 14 of slower gates. We did not separate the causes of the last, which are
checkpoints, the start of each new machine on the same cores, and cuts that have yet to settle. Twice as many checkpoints gained nothing there.

With `benchmarks/cluster/churn.py` on 24 machines and one coordinator, a silent death cost 15.5 s, and a burst of two machines 7.9 s. Both runs had the bits of the calm one.

A Hubbard quench at bond 4,096, whose checkpoints have 580 MB, ran on three machines in 61 s. A death was noticed in 0.6 s, and the state was loaded again in 1.7 s. **Neither of two trials with deaths got to its end,** so their bits were not compared.
The first was ended by a bug in the script that watched it. The second was still saving checkpoints at its time limit, at about half the calm pace. Other work may have had its cores, but it may also be
that a checkpoint every 9 s costs far more than its price says. That is still to be measured.

## Where the seconds go
`churn kill:20 --machines 5 --layers 1300 --seed 5171`, once, locally, with four cores of a busy host for the machines. The run took 121.8 s undisturbed, and 164.9 s with eight deaths, with the same bits.
That leaves **73% of the speed, and so misses 75%.** Without the first death and its time it is 79%. The parts come from statuses 0.2 s apart, held against the undisturbed pace.

| Part | Of eight deaths | Each |
|---|---|---|
| Work discarded at the first death | 11.4 s | |
| Work discarded at the other seven | 12.7 s | 0.6 to 3.3 s |
| From the last status of one attempt to the first of the next | 3.2 s | 0.3 to 0.5 s |
| Lost in an attempt's first 3 s: loading, the smaller cluster, new cuts | 4.3 s | 0 to 1 s. The replacement had a range within 0.8 s |
| Lost after those, with a checkpoint about every 2 s | 11.2 s | Gates were 9% slower. The host's own drift is in this too |

With `--window 60` and 450 layers, three deaths cost 18 s and left 70%. The first of them alone cost 11.7 s. It comes after 8 to 12 s, just before the first checkpoint is committed, which is the worst moment.
The changes between those two runs do not touch what a death costs under one leader, so the step from 70 to 73% is no gain.

| Option | Why it was not built |
|---|---|
| Take the first checkpoint after half an interval | It would save about 5 s in this benchmark, but only by moving the checkpoint ahead of its first death. A death at a random time would cost the same, and runs of 5 to 10 s would pay for a checkpoint |
| Halve the calm interval | It saves 2.5 s on average, once, in a run that meets a death. By the last row above a checkpoint costs up to 0.25 s, so every calm run could lose 2% |
| Another interval under losses | Discarded work and checkpoints already cost about the same, which is where their sum is least |
| Notice or reload sooner | Together they are under a second for each death |

So the next gain must come from a cheaper checkpoint, which lowers both large parts, or from keeping the survivors' work.

## The aim of 88% is missed
`churn kill:20 --side-by-side --layers 950` at 753727b4, on a quiet host, with three seeds:

| Calm | With deaths | Deaths | Discarded at the first; at the others | Speed left | Without the first death and its period |
|---|---|---|---|---|---|
| 95.2 s | 122.7 s | 6 | 11.4 s; 1.3 to 2.3 | 78% | about 85% |
| 92.0 s | 109.9 s | 5 | 8.6 s; 1.0 to 2.2 | 84% | about 90% |
| 78.3 s | 101.2 s | 5 | 11.7 s; 1.7 to 3.0 | 77% | about 87% |

That is no better than 0.3, whose run was longer and so spread its first death over more. The first death is half of the loss, as a calm run is now saved only about every 19 s.
Saving it sooner would meet the aim in this benchmark and cost every calm run, so the table of options above still holds. Nothing was changed.

One more option was only worked out: take a run's age for the time between losses, so that a young run is saved often. A checkpoint of this run is priced at 0.05 s, so the first death would discard about 2 s and not 11.
A calm run of T seconds would pay √(2 × 0.05 × T), or 3% at 100 s, and more at the 0.25 s that were measured above. That is all that checkpoints may cost, and these three runs would still average only about 87%.

## Eight losses an hour at the target's size
This is a projection. 96 machines of 8 cores hold 1.2 GB each, and a layer takes 30 s. The load above ran at 115 MB/s a node, and we assume the same of a write, so each takes 10 s. The interval is then 34 s, which we round up to two layers.

| | A death | A silent one |
|---|---|---|
| Noticing it | 1 s | 12.5 s |
| Reloading | 10 s | 10 s |
| Half an interval | 30 s | 30 s |
| Work done while the checkpoint was written and copied | 30 s | 30 s |
| Eight of these in an hour | 16% | 18% |
| With checkpoints, if each takes one core in eight for 30 s | **22%** | **25%** |

[A real run](../testing/the-targets-size.md#where-the-second-runs-time-went) has since shown that this is too hopeful, at least on links of 1 Gbit/s.

## What is left
The survivors' work since the checkpoint is discarded. Keeping it would take a log of the sites that cross each cut, from which only the dead node's range is computed again.
