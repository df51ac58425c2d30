# Slices and streams, judged by replaying layers at full size

## The problem

The U(1) job at 16,384 took 28 to 40 s a layer on 96 machines ([the runs](../testing/one-charge-on-96-machines.md)). One host cannot hold its gates, and smaller ones have other proportions.
So `benchmarks/spread_layers.py` runs the real planning, dealing and agendas on headers of the full size, with modelled steps and links. **All seconds here are replayed unless they say otherwise.**

With the pace and the links of the second real run, it gives 27 s a layer. That run's typical gate took 26 s, but its layers took 33 to 35, for the reasons [below](#what-only-real-machines-showed).
We had first foretold 18.5 s, with a pace that was guessed too quick and with six machines for each gate, where there are five.

## The limit

Call a block of the largest component's size *u*. It has 185 MB, and takes a second on a link.

| | Crosses one link | Then, on its cores |
|---|---|---|
| A whole component | 6 to 8 u of blocks | All but the merge |
| One of two slices | 4 u of blocks, 2 u of merged rows, 1 u of Gram rows | The reduction, and half of the writing |

A real gate took 95 machine-seconds, in steps that kept 7.1 to 7.5 cores busy. That is **18 s of each layer** on its five machines, of which 1 or 2 are repeated reductions.
The other 9 s are the wait for the first blocks and for rows, and the barrier at the choice. Links are idle from the reduction on, since nothing can be sent before it is written.

## What each change gains

Each row adds to the one before. The first column has `--gbit 1.6 --stream 0.55 --pace 1.55 --noise 0.17 --machines 5 5 6`, which is the real run. All rows have streams side by side.

| Seconds a layer | U(1), as it ran | U(1), 1 Gbit/s | Z2, 1 Gbit/s | Dense, 1 Gbit/s | Z2, 10 Gbit/s |
|---|---|---|---|---|---|
| At 3ae8bab2 | 28.8 | 24.2 | 33.5 | 26.1 | 15.1 |
| A slice keeps within a left sector, and fetches only the right blocks that reach it | 26.3 | 23.7 | 33.5 | 26.1 | 15.1 |
| Slices are chosen by a timeline of links and cores (`spread/timing.py`) | 26.3 | 20.9 | 27.3 | 19.7 | 14.8 |

The old dealer took half of all bytes for hidden, and so it sliced on links where that loses. The new one takes 10 to 25 ms for such a gate, and not 7. Two charges are unchanged, at 19.5 s with 1 Gbit/s.

**Streams go side by side.** A holder served only its most urgent cargo. In the real traces a lone stream carried 1.0 Gbit/s, two at once 1.4 to 1.6, and four 1.7 to 2.1.
Plain TCP on four machines that all sent at once gave 2.13, 2.26 and 2.20 Gbit/s over one, two and four connections to one peer, and 2.43 and 2.59 to two and three peers. One sender alone got 1.62, 2.92 and 1.82, against 4.52 and 5.43. So we did not stripe.

| Cargoes of one layer that move at once | U(1) | Two charges | Z2 | The same, where one stream can fill 1 Gbit/s |
|---|---|---|---|---|
| | A stream fills half of 2 Gbit/s | | | |
| One, by the work that waits for it | 22.6 | 19.6 | 43.0 | 25.1, 20.6, 39.6 |
| Three (df59694d) | 18.4 | 16.4 | 31.0 | 24.3, 20.6, 38.3 |
| All | 18.5 | 16.4 | 31.2 | 24.3, 20.6, 38.3 |

So an excerpt has no urgency of its own any more. We had just refined that, and gained 6% on a model whose streams never left a link idle.

On one quiet host, whose pretended links have no limit for a stream, all of this together gained [nothing measurable](../network/groups.md#the-figures).

## What only real machines showed

None of these mends was timed by itself.

| Seen | Cause | Change |
|---|---|---|
| Gates on six machines were not sliced | Probably that the owner still counted gates of bonds that it had given away | Only its own range counts |
| Two gates each spread over a whole group of 13 | The share limited only the slices | Each takes nodes of its own. Replayed, that gains 4 to 10% from 1.5 Gbit/s on, and loses 5% or gains 8% at 1 |
| Three slices stood for 7 s | A node had slices of two components | None gets two |
| Gates of 38 to 42 s, whose rows crossed at 0.4 Gbit/s | A checkpoint's gathers paused for blocks, but not for rows. Those machines were slow too | They pause for rows, for at most 1.5 times the slice's weighing |

## What lost, or was not built

| Idea | Gain | Why not |
|---|---|---|
| Choosing once the quickest slice of each component is weighed (49b973f8, reverted) | 1% | A slow slice must still do its own reduction before it writes |
| Seventeen jittered placings, and the best by the timeline | None | Five machines are too full for the placing to matter |
| Other weights or smaller lumps, for fewer bytes with two charges | At most 4% of the bytes, and no time | It moves 1.6 sites. A cut along one charge would move about 1.4 (argued) |
| One reducer | None (argued) | Its reflectors are 4 u, and so take about as long to cross as the reduction that they spare |
| A reduction that slices share | None (argued) | It moves 4 u too, to save 2 or 3 s |
| Dealing a late part again | Not measured | The same step took 17% more or less from one machine to the next, and in the first run that did not repeat from gate to gate. In the second, hosts robbed six machines throughout, and there were three spares. A part is known to be late only once another would need longer to fetch it |
| Sites held in single precision, between gates in double | Half of all bytes, also of checkpoints | P29d promises such a run the bits of `--precision double` |
| Headers that go on at the choice, with bundles written and sent in pieces | Up to 4 s of 27, and 4.5 of 19 with two charges (argued) | [Half of it was built, and taken out](fetching-ahead.md). For the rest, the kernel must write in pieces |
| Owners that need no room for their whole range | A tenth, on 80 to 89 machines with two charges (argued) | An owner still gathers its range when its members go |
