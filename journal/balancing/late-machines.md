# Slow machines, shoulders and the age of checkpoints in the U(1) job

## The problem

[On 96 machines](../testing/one-charge-on-96-machines.md), waiting for the slowest gate of each layer cost about 550 s, and four losses 390 s. We blamed hosts that rob single machines, and checkpoints that give way to gates.

**Little of the 550 s is the slow members'. What two runs on 24 machines showed in their place is a shoulder of the chain.** No change below was timed by itself on real machines, but [all together were](#on-real-machines).

## What a slow member costs

These are seconds a layer by `benchmarks/spread_layers.py`, with the real dealing, 2 Gbit/s, `--stream 0.55 --pace 1.55 --noise 0.17`, and three groups whose owners know the speeds. A node's pace shows a change within a gate or two.

| Machines | All sound | One at 0.85 | One at 0.7 | One at 0.5 | Two at 0.7 |
|---|---|---|---|---|---|
| 4 | 29.4 | | | | |
| 5 | 26.0 | 26.1 | 26.5 | 27.3 | 28.0 |
| 6 | 22.5 | 22.4 | 23.2 | 24.2 | 23.7 |

So a robbed member costs 2 to 5%, and a missing one 13%. Even one at half speed is worth having. The balancer had left such nodes out [for good](../bugs/memory-and-blame/losses-cost-a-run-its-members.md).

| `benchmarks/group_upkeep.py`, 8 seeds: seconds a layer; idle machines | 71eedc1b | Idle nodes and spares go to the groups that are slowest by the clock |
|---|---|---|
| 4 losses, 6 machines robbed at a time | 27.1; 1.7 | 27.1; 1.2 |
| 24 robbed | 28.2; 1.7 | 28.1; 1.2 |
| 8 losses, and 40 machines starved in an hour | 27.2; 2.2 | 27.2; 1.7 |
| No trouble | 26.6; 3 | Not run |

**That gained nothing, as there is only 2 to 6% to gain.** We kept what stops a group from staying short, and spares replace slow members as before.

## The shoulder

Beside the gates at the cap there is one of a quarter of their cost. The planner left it to a lone owner, at 0.82 of a group's time. On real machines its site was first gathered (3.4 s), the gate took 20.8 s, and five machines then read the site through that one link.
The neighbouring group's next gate took 25 s for 21. So layers took 24.5 s, where the gates of the other groups took 19.5 s and were 2.5 s apart.

A lone owner beside groups is now charged three crossings, and not one. The plan for those 24 machines goes from groups of 1, 5, 6, 6, 5, 1 to 1, 5, 6, 5, 5, 2, and that for 96 likewise.

## Checkpoints

In the same runs a commit came 16 to 22 s after the slowest gate of its layer.

| Seen | Change | Expected |
|---|---|---|
| The same two nodes gathered both sites of a gate, as no other pair was far enough apart. That took up to 15 s | In a group of four or more, each site has half of the nodes, or a partner outside | Half the bytes on each of those links and cores |
| All spread sites were safe after 5 s, but a lone owner's copy gave way for 12 and 19 s, at times to gathers | The last few copies give way to nothing | Commits up to 10 s sooner |
| The first checkpoint after a restart was two layers on | It is named with the attempt, one layer on, if a layer takes half an interval | A layer sooner. That matters only to a loss within that layer |

The simulator's chains have no lone owners, and its groups of five have links to spare. So it shows only that these changes are sound and cost nothing: `tests.simulation.large_losses`, with checkpoints as often as on 96 machines.

| Simulated seconds of gates; layers unsaved | 71eedc1b | Now | With a lead of three layers | ... and three checkpoints pending |
|---|---|---|---|---|
| 16 pairs, 30 layers, 5 Gbit/s | 789; 1.6 | 788; 1.6 | 797; 1.7 | 791; 1.6 |
| The same with three losses | 964; 1.3 | 970; 1.2 | 970; 1.3 | 965; 1.2 |
| 6 groups of five, 24 layers, 4 Gbit/s | 1,628; 0.7 | 1,628; 0.7 | | |
| 19 groups of five, 14 layers, five losses | Not run | 1,243; 0.6 | | |

**Our wrong guess was again the horizon** (8c7d4fbb, reverted). Owners are seen to wait at it, but they are those that lead. With 18 groups, 50 layers and gates that scatter by 10 to 25%, a lead of two costs at most 1% against any other.
That scatter itself makes a layer 9 to 27% longer than the median gate, whatever the lead.

## On real machines

These are single runs of 36 qubits on the same 24 machines, with no loss. The second also has other changes, to a gate's stages and to its pages, so its gain is not this file's alone.

| | 71eedc1b | With these changes |
|---|---|---|
| The whole job | 260 s | 222 s |
| Layers 24 to 29, on average | 29.5 s | 23.1 s |
| From the slowest gate of a layer to its commit | 18, 25 and 20 s | 17, 18, 19 and 17 s |

**So commits gained 3 s, and not the 10 that we expected.** What is left is the gather at the slowest site (11 s), and the write (5 s).

Over five such runs, a gate took about 1 s longer if its sites were being gathered. With a loss every 450 s and layers of 21 s, saving each layer then costs 7%, and so does saving every second. So the interval stays.

## What stands in the way

- **A loss still costs about 60 s in the simulator, at 26 s a layer.** It is the silence, the load, and one to two layers that are done again. A checkpoint is one layer for all sites, so it cannot be younger than the slowest of them.
- A gather at the slowest site waits some 10 s for the blocks and rows of the next gate. Going first would delay that gate by 2 s in every layer (argued), which is more than it saves at eight losses an hour.
- A checkpoint that lacks nothing of the lost machine could be finished before the restart. That would save 6 to 10 s a loss (argued), and was not built.
- If the first layers take under a second, small sites are retained only at every second or fourth layer, up to where they then are. In both runs that put off checkpoints by 100 s, once.
- A part on a machine that stalls in the middle of a gate is not dealt again.
