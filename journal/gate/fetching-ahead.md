# A gate's blocks cross while the gates before it still write

**It was built, and taken out again.** Its last commit is b210b7da, to which the files and the command below belong.

## The problem

In [the U(1) job on 96 machines](../testing/one-charge-on-96-machines.md), a gate waited 3 s for its first blocks, and its slices 2 to 6 s for rows that shared the link with them. Links were idle during the 6.5 s of writing before that.
In a later run with two charges, one of a critical gate's two sites was often ready 20 to 30 s before the other, and none of it had been fetched.

## The design

`protocol/node/foresight.py` has it. A gate's choice fixes the tables and bundles of its new sites, so its owner sends those *foreseen* headers on. The next owner deals from two of them, and its group fetches each bundle once it is written.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| What is a foreseen header? | A hint. The real gate gets the same parts and new orders, and a part takes from its stock only the very excerpts that those name | The site itself, sent early | A failed check, a drain or a new layout then costs only bytes. No bit and no promise depends on it |
| Who waits for a bundle that is not yet written? | Nobody: its owner says when it is | The holder, with the reader's request | A holder could not tell a bundle that is to come from one that has gone |
| What does a new layout do to a stock? | It stays if the gate's owner and nodes do. A fetch that is still under way is begun again | Dropping all (500341a7) | One real run had a new layout in nearly every layer |
| How fast is a link? | The bytes of a whole spell of fetching, over its time | Those of one fetch | Fetches are now small, and run side by side |

A gate is foreseen only if both gates before it were spread, and would take one node half a second. A node fetches nothing ahead that would fill its memory beyond 70%.

## What it gains

**Nothing that 96 machines could show.** [One run of the U(1) job](../testing/one-charge-on-96-machines.md#the-second-run) at 20c70e2a switched it on and off, by the clock. These are its five spells at the cap before any loss:

| Spell of 150 s | Off | On | Off | On | Off |
|---|---|---|---|---|---|
| Gates done | 143 | 136 | 180 | 177 | 173 |

Spells differ by more than the 6% that we expected, so a small gain is not ruled out. It does not pay for 400 lines of protocol.

**In the replay it gained about 6% of a layer, where we had foreseen 15 to 24%.** That guess included writing in pieces. All parts of a gate end at about the same time, so most of the later site still crosses after the gate.

    python -m benchmarks.spread_layers u1 --gbit 1.6 --stream 0.55 --pace 1.55 --machines 5 5 6 --groups 12 --layers 12 --noise 0.17 [--no-foresight]

| Replayed seconds a layer, one seed | `--noise 0.17` | `--noise 0.35` |
|---|---|---|
| Without | 26.8 | 30.7 |
| **With** | **25.2** | **28.9** |
| Not built: a part also gives out its right bundle once it has its vectors | 24.0 | 28.1 |
| Not built: a part that waits for the choice finds its heavier vectors meanwhile, up to 55% of its writing | 23.5 | 27.6 |
| Not built: both | 22.7 | 26.7 |
| The limit of any fetching: links of 100 Gbit/s | 21.1 | |

The replay's speeds scatter, but it has no machine that is robbed for minutes, and no slow single transfer. The three rows that were not built are upper bounds, from crediting the time in a copy of the replay.

[The cases H and U](../network/groups.md#what-each-change-gained) were timed in turn on one host of 32 threads, at 55f7a64e and 58356b25. All digests were equal. The last column has the core-seconds that the host withheld in each round.

| Seconds | H | U | Withheld |
|---|---|---|---|
| Without | 29.2, 29.2, 36.0 | 33.0, 35.5, 38.4 | 12, 94, 201 |
| With | 27.6, 32.0, 32.4 | 30.5, 35.3, 31.2 | 11, 194, 118 |

The one quiet pair gained 5% and 8%. The others go by what the host took, so three rounds do not prove a gain, and H's median is worse.

## What else we looked at

**No stage of a slice leaves cores idle, or copies needlessly.** This is one of two slices of a component of side 7,847, in single precision on seven cores, once:

| | Placing blocks and rows | Merge | Square | Reduce | Find vectors | Write | Check |
|---|---|---|---|---|---|---|---|
| Seconds | 0.2 | 1.6 to 2.5 | 1.5 | 4.9 | 3.0 | 1.5 | 0.05 |
| Cores busy | 4 | 6.8 | 6.4 | 6.6 | 6.5 | 6.9 | 7 |

So these shrink only with other arithmetic, and so with other bits. Finding vectors before the choice would keep the bits. But on real machines the last part to be weighed is often on a robbed machine, which would gain nothing.

**The first commit after a restart** came after 92 s in the later run: two layers, and the saving. One layer sooner would matter only if a second machine were lost in those 40 s, which with eight losses an hour is worth 3 s.

**What stands in the way** is [the slowest machine of each layer](../balancing/groups.md#the-hubbard-climb-machines-that-their-hosts-rob). Even with free links, the U(1) job would miss its half hour.
