# Cuts and members are chosen together, once for the bonds that are coming

## The problem

[Groups](../network/groups.md) let several machines compute one range. The leader must say where the chain is cut, how many machines each range gets, and which. With [lenders](lenders.md) it cut first and named helpers afterwards.
On 96 machines, one owner with three sites then [set the pace of every layer](../testing/where-the-time-goes.md), while 55 lenders were half idle.

## The choice

`mps/spread_cost.py` gives the time of a layer for a range and a size of group. For each of 64 times that a layer might take, the fewest machines that keep to it are a shortest path along the chain (`placement/groups.py`).
Cheap bonds are merged first, so a path has at most a few hundred steps. The time that wins is the least after a quarter of a percent for each machine's risk, and 4% for having no spares.

| Option | Outcome |
|---|---|
| The old balancer, with a group as one large node | Not built. It shares out work, and here the largest component and the links set the time |
| One planner for all chains | Not built. Swings, reserves and running ahead matter only to small gates, so a run uses the old one unless groups are foreseen to gain 1.25 times |
| Leaving groups at that same gain | In a replay, a dense job at 2 Gbit/s went in and out again, and was left with 13 owners. A run that has members now weighs having none as any other move |
| The larger of a node's share and the largest component | It gave U(1) gates two machines each, since both then take equally long. They are now added in the fourth power |
| No price for a wide range | Six sites on 15 machines tied with two on five. Each further gate now costs 8% |

A plan for 96 machines takes the leader 10 to 60 ms, and is made at most once a second when gates are long. In a replay of the target's jobs that was 2 to 4% of its core.

## What real machines taught

The job was Hubbard at bond 32,768, on machines of 8 cores with about 1.2 Gbit/s. None of these changes was timed by itself.

| Seen | Cause | Change |
|---|---|---|
| 18 machines: five moves in the last three layers, which took 170 s for 70 | Bonds that had finished looked free, and a move seemed to cost nothing | Near the end the plan looks back. A move costs one or two crossings of a site, and gains nothing in three layers |
| 18: the first checkpoint came after 315 s | Large sites ran ahead by the pace of cheaper layers, and one loss was expected each hour | They lead by two layers while they grow. Each machine is expected to be lost twice a day. Copies stop giving way after one interval |
| 96: sixteen layouts in the first 90 s, with cores 11 to 38% busy | Bonds grow by a quarter in each layer, and are several layers apart. So equal bonds seemed to differ fourfold in cost | While the largest grows fast, all that keep up are taken to be at the cap. With sites two layers out of step either way, a test gets one layout from bond 600 on |
| 96: three machines lost 12 to 36% to their hosts, and one kept the slowest site 60 s behind, beside three idle spares | Speeds went by CPU time, which stolen time does not raise | Nodes report their speed by the clock. One under 0.85 of the median gives its place to a spare |
| 96: no second checkpoint was ever named | Only the owners' disks were counted | All the group's are |

**Our wrong guess** was that a replay of exact bonds, layer by layer, would show how the planner behaves. It made one to four moves where the real run made sixteen, because all its sites were in one layer.

### The U(1) job

Its bonds grow by only 4 to 10% a layer, and jitter by 15%, which is half of a gate's cost. Equal gates got from 2 to 16 machines, and the layout changed 14 times in 400 s.

| Change | Layouts in a replay of the exact bonds, with jitter | On 96 machines |
|---|---|---|
| None | 16 | 14 |
| Under slow growth too, bonds within 0.7 of the largest count as equal. The model of a group is fitted anew | 1 | **13** |
| Smaller bonds are raised in proportion, with no step. Each further gate of a group costs 8% | 2 or 3, of both runs' real bonds | Not yet seen |

**We guessed wrong again that exact bonds would do.** Real ones often lay at 0.65 to 0.75 of the largest, so the step at 0.7 tripled and cut their machines in turn.
`mps/spread_cost.py` is now fitted to [96 replayed cases](../gate/replayed-layers.md), with a scatter of about 8%. It had been up to 38% too quick for large groups on slow links, since it counted half of the blocks that a component of U(1) reads.
With 1 to 1.5 Gbit/s, such a gate gains nothing from more than six machines.

### The Hubbard climb: machines that their hosts rob

In its last rung, at bond 32,768 on 96 machines, a layer took 35 to 45 s and the median large gate 22 s. Hosts took 20 to 60% from about a quarter of the machines, for minutes at a time.
Most gates of over 37 s had such a machine, or one that served two gates at once. The layout changed 16 times in 790 s, apart from restarts, and all but one of those moves changed most groups, since members were dealt anew by their speeds.
A member that moves must finish its old group's gate beside the new one's.

| Change | What it gains by itself, in the planner's model. Neither was timed on machines |
|---|---|
| The slowest group swaps its slowest member, for as long as that gains 3%. Nobody else moves | We fed the planner that run's stolen time, in 66 steps of 20 s. With two charges 41 nodes changed their owner in place of 222, and with U(1) 43 in place of 137. The slowest group took 25.6 s for 25.7, and 22.5 for 22.3 |
| Idle nodes that do not lag join the slowest groups after three layers, with no other change | After four losses and some absences, the U(1) job uses 90 of 92 machines, and not 87. A replayed layer takes 27.5 s if every fourth group has four machines, and 25.5 s if all have five |

Machines that came back were never taken, because the plan goes by the slowest group. Where six groups lack a machine and three come back, that one stays as slow. But gates vary, so each small group costs time.

**Our wrong guess** was the horizon of large sites, at which most gates waited 10 to 45 s. Replayed with each gate's measured time, a lead of two layers gives 37.7 s a layer, three 36.3, and any more 35.3. Over the last ten layers it makes no difference.
They wait for one slow chain of gates, which would hold up the end just as much. So the lead stays.

## Lost machines

`python -m tests.simulation.large_losses --groups --layers 50 --seeds 2` has 24 machines in groups of two, with sites of 2 GiB. These are simulated seconds of gates.

| Gbit/s | No checkpoints | Calm | Eight losses an hour | A loss costs | Speed lost, against calm |
|---|---|---|---|---|---|
| 10 | 1,111 | 1,138 | 1,312, 1,270 | 51 s | 11% |
| 2 | 1,642 | 1,945 | 2,527, 2,574 | 110 s | 24% |

**At 2 Gbit/s that share flatters.** Checkpoints already cost the calm run 18%, where the aim is 3%, and against no checkpoints the disturbed runs lose 36%. Each moves one and a half sites over every link, which takes 13 s of a layer's 33.
The model's cargoes share a link evenly, whereas real gathers come after the blocks that gates wait for, so the real cost should be less. It has not been measured.
The interval counts only the CPU time of saving. With the links' time it would be about twice as long, which by the same formula gains 4% under losses. That was not tried. Shards of blocks would spare the gather.

## The model of whole jobs

`bondchain plan` and `benchmarks/target_model.py` use the same planner, for each band of layers. Its layers are too short, since real gates vary and wait for each other, so they are taken 1.2 times as long.
That one factor is fitted to the first, third and fourth of these rows, which are therefore no independent check. Only the pace of a core comes from each run besides (`python -m benchmarks.target_model --check`).

| Run | Pace | Seconds of gates | Modelled | Modelled with `--no-lend` |
|---|---|---|---|---|
| H: two charges, 32 × 1, 1 Gbit/s | 1.06 | 27 | 29 | 41 |
| U: a hot region, 16 × 2, 2 Gbit/s | 1.93 | 29 | 46 | 123 |
| Z2: 14 × 2, 5 Gbit/s | 2.40 | 63 | 62 | 160 |
| Six layers of two charges, 96 × 8, 1.2 Gbit/s | 1.35 | 240 | 223 | 407 |

The model was already a half too slow for U's circuit on whole gates. These are its minutes of gates on 96 × 8 at a pace of 0.64, with 2 and 10 Gbit/s:

| | None | Z2 | U(1) | Two U(1) |
|---|---|---|---|---|
| With `--no-lend` | 19, 17 | 34, 31 | 48, 42 | 19, 16 |
| With groups, before the model was fitted to replayed layers | 19, 11 | 28, 20 | 19, 14 | 10, 9.0 |
| Now | 19, 11 | 23, 16 | 23, 14 | 11, 9 |
| The aim | 21, 14 | 26, 22 | 15, 11 | 7.5, 7.2 |

The two rows of groups differ by the fit, and not by any change of speed. The aims came from another model of a gate's cost, whose first row was 31, 29; 53, 49; 39, 37; and 15, 13. So the first two columns flatter us, and the last two do the opposite.

**What stands in the way.** A layer cannot end before its largest component has fetched its blocks and been computed. At 2 Gbit/s, slicing that component moves nearly as many seconds of bytes as it saves.
With two charges, 45 groups of two need 90 machines. With fewer, four sites go to three machines, which is a third slower, since no owner of 32 GiB has room for six.

## The five jobs on six clusters

These are **modelled** minutes on 768 cores for the five jobs of `python -m benchmarks.target_model`: quenches of 56 to 120 qubits, in double precision.
Each grows to its bond, and then takes 60, 50, 50, 30 or 10 layers. Brackets have the time with `--no-lend`, where that differs.

| Symmetry, bond | Core-hours | 96 × 8, 1 Gbit/s | 96 × 8, 2 Gbit/s | 96 × 8, 10 Gbit/s | 24 × 32, 1 Gbit/s | 24 × 32, 2 Gbit/s | 24 × 32, 10 Gbit/s |
|---|---|---|---|---|---|---|---|
| none, 4,096 | 42 | 31 | 28 | 16 (27) | 11 | 9 | 8 |
| Z2, 8,192 | 123 | 39 (54) | 31 (50) | 25 (47) | 21 | 17 | 15 |
| U(1), 16,384 | 90 | 42 (78) | 30 (71) | 20 (66) | 29 | 22 (24) | 15 (18) |
| U(1)xU(1), 32,768 | 100 | 18 (31) | 15 (27) | 14 (25) | 13 | 12 | 10 |
| U(1)xU(1), 65,536 | 255 | 42 (75) | 39 (69) | 37 (64) | 32 | 28 | 25 |

The aim is 30 minutes, and an hour in the last row. On 96 × 8 the model **misses** it for Z2 below 10 Gbit/s, and for the first three jobs at 1 Gbit/s.
The figures are for cores with AVX-512. Those with only AVX2 took 1.2 to 2.1 times as long. The model leaves out failures, checkpoints and [memory](../../docs/operating/resources.md#memory), and the last job is meant for machines of 128 GiB.

Only the third and fourth jobs [have been run](../../docs/performance.md). Without its lost machines, the third took 1.3 times what the model says. [Other measured gates](#the-model-of-whole-jobs) took from a third less to a tenth more.
