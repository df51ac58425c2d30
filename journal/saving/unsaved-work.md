# Old values are retained, so that a checkpoint can be behind the fastest site

## The problem
A crash should cost at most five minutes. Release 0.1 had no such bound, for three reasons.

1. **A checkpoint was named ahead of the fastest site**, and is whole only when the slowest gets there. Cheap sites may
   be 128 to 512 layers ahead. At bond 1,024 a layer took 4.5 s on 96 machines, so a hot spot needs 10 to 40 minutes to
   catch up. One real run with two hot regions had no checkpoint at all when a machine lost power.
2. **The interval was a hundred times the last write.** One fsync of 6 s stopped checkpoints for 592 s.
3. **Nobody was told.**

The last two are simple. The interval follows the median of three checkpoints, and is at most a third of the bound. A
[clock](retiring-checkpoints.md) counts the computing since the slowest site passed the newest checkpoint, and beyond the
bound status warns and says why.

## Options for the first
A cheap site cannot be saved at a layer that it has left. So it must either not leave, or its old value must be kept.

- **Bound the lead by time**, at the slowest site's measured pace. But the pace is measured before the hot spot appears,
  and the cheap sites are at the horizon before the first hot gate ends.
- **Bound it for the worst case**, as if every bond were about to jump to the cap. That holds, but a run with a generous
  cap and small bonds would get a few layers for each round of orders, whether or not a hot spot ever comes.
- **Retain old values** at every so many layers, spaced for the worst case. The lead stays as it was.

`benchmarks/unsaved.py --cores 4 -- --max-unsaved 12` has 600 sites at bond 8, of which 20 jump to 256. The rows are
commit 9020eb8, the first three with retaining switched off and `most_lead_layers` set as they say (the third also without
the floor of one second's lead). Each figure is one run of seed 0, 1 and 2, with equal digests in all rows.

| | Longest time without a checkpoint, s | Gates, s |
|---|---|---|
| No bound, as in 0.1 | 21.9, 23.6, 20.3: nearly the whole run | 21.7, 23.2, 21.6 |
| Lead bounded by measured pace | 12.2, 17.0, 11.6 | 26.2, 24.5, 27.5 |
| Lead bounded for the worst case | 6.4, 5.0, 4.9 | 64.0, 28.2, 27.4 |
| **Old values retained** | 6.4, 6.0, 4.4 | 22.4, 72.1, 27.3 |

The host was crowded, and the times of the gates are too noisy to rank the last three rows. The run of 72.1 s began
while other tests used its cores, and took 27.8 s when repeated; the one of 64.0 s is not explained. Those rows also take a
checkpoint every four seconds, which the first does not. So the table shows that a measured pace is not enough. That
retaining beats the worst-case bound rests on the argument above, and on what a short lead
[is known to cost](../balancing/running-ahead.md): 35% against 51% efficiency in the model, at 32 and 128 layers on 96 nodes.

**What it costs `hotspot`**, on 188 qubits and 4 cores, with a bound of 40 s so that values are retained more densely than
by default. Seeds 1 to 3 took 7.9, 8.5 and 6.9 s with retaining, and 7.5, 8.5 and 7.8 s without: no cost above the
noise. It has not been measured at the full size.

## How it works
- The leader gives the spacing with the horizon. It is a power of two, so that layers stay shared when it changes, and
  it yields at most 16 layers a second, since batches of small gates stop at each.
- A node uses at most 5% of its memory for this, and drops every other layer when that is full.
- Nodes report how many sites they retain at each layer, and the leader takes a layer only if the counts add up. So a
  change of spacing, a full node and a new leader need no case of their own. (That was [wrong](../surviving/stalls.md).) Safety rests on none of it: each
  value is checked against the program before it is written, as always.
- A retained layer is used only when the slowest site would need over a quarter of the bound to reach the usual one.
  A checkpoint that was named just before a hot spot appeared is replaced.
- A node that leaves hands its values on. The balancer sheds cheap nodes just when a hot spot appears, so dropping them
  would lose the values when they are needed.
- Where the state is too large to retain, as when every bond is at 1,024, the lead is bounded by the measured pace as well.

## What is left
A reading cannot be saved in parts, so one that takes longer than the bound only gets the warning. A suspension that
uses a retained layer loses the cheap work beyond it.

## Slow disks
The scene of very slow disks in `test_old_bugs.py` began to fail as the code around it changed. Tried on other seeds, it had
passed by luck: on 18 of 24 in release 0.1, and on 10 of 24 by then. The scene was left as it is.

| Change, each on top of the last | Seeds that pass |
|---|---|
| A checkpoint's time limit counts from the last shard or copy that arrived, and copies get longer when the median write is slow | 21 of 24 |
| ... when the slowest finished write is slow | 58 of 60 |
| A slow scan is not taken for a hung disk while other jobs on that disk finish | 60 of 60 |

We first blamed late copies for the work that moved off healthy machines. On the scene's own seed it was the scan.
