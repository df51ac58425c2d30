# A checkpoint is named just ahead of the fastest site, and may be missed

[unsaved-work.md](unsaved-work.md) has since changed the interval, and lets a checkpoint be behind the fastest site.

## The problem
Every site must be saved at the same gate index without stopping anything. The leader learns where the sites are
only from reports, a tenth of a second late, while a layer takes anything from 50 µs to 10 s. Within one run it can
take both: the first layers of any circuit are nearly free.

## Options
1. **Fixed layers**, every N. Never missed, but no N suits a run whose pace falls ten thousand times.
2. **At the horizon**, which no site may pass. Never missed either. But the horizon is generous, since running ahead
   hides hot spots: at bond 1,024 it is more layers than a short run has, which would then never be saved.
3. **Just ahead of the fastest site**, by 0.3 s at the present pace. If a site slips past before its node hears, the
   checkpoint is dropped and the lead doubles, up to the horizon, where it cannot be missed.

Option 3 contains option 2 as its last resort, and a miss costs only the shards already written. Safety does not rest
on the guess: a node checks each site's clock and history hash against the program before keeping it, and the leader
checks that the shards hold each site once.

## Readings are not checkpoints
Reading a time series from checkpoint files would have been one mechanism fewer, but would put two fsyncs, a copy and a
commit of the whole state under every point, and a circuit may have a barrier after each Trotter step. Readings use
the same immutable sites in memory instead, and their pieces follow the layout as sites do, so a node can be drained in
mid-reading. The two meet in one rule: a manifest is committed only when every point below it is safe. A restart
therefore never has to go back for a point, and points are committed in order, so none is doubled.

## The interval
By default a hundred times the longest write of the last checkpoint, and at least 10 s. Writing, reading back and copying
together take about three times the write, so that keeps them under 3%, even if none of it were hidden.

It now follows the median of the last three checkpoints, and is at most a third of the bound on unsaved work. See
[unsaved-work.md](unsaved-work.md), which also adds a fourth option above: a layer behind the fastest site.
