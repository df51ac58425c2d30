# Where the main job's time goes

**The job of 32,768 took 1,699 s on 96 machines, four of which were lost. That is 5.6 times its limit.** Its 358 values were within 1.2e-6 of the exact answer, and `verify` passed on its history.
It is one run, at 505ce132, with the state digest e2cce4c7ded81b269fc0c25a2b499b6e. [The method](#the-method) and the runs that led to it follow the table.

## The table

These machines had AVX-512, and their own meters gave their links 0.9 Gbit/s in the median. Each had touched its memory once beforehand. Machines were cut off at 222, 675, 1,121 and 1,575 s. The third had no work then.

| | Seconds | How it was counted |
|---|---|---|
| From the file to the answer | **1,699** | |
| **The limit** | **302** | The CPU time of the gates and readings that survived, 231,800 s, over 768 cores |
| The links' limit for this design | about 380 | A spread gate moved 2.7 GB on average, with the gathers. For about 1,500 large gates, over 96 links of 0.9 Gbit/s. Checkpoints' copies come on top |
| The longest chain of gates, as they were run | 558 | From the result |

| Layers | 0 to 31: growth | 32 to 41: one loss | 42 to 57: two losses, and mostly no members | 58 to 61: one loss |
|---|---|---|---|---|
| Half of the machines had finished at | 105 s | 477 s | 1,380 s | 1,644 s |
| 90% | 128 s | 490 s | 1,411 s | 1,660 s |
| The last | 139 s | 550 s | 1,431 s | 1,670 s |
| **The tail** | 10 s | 60 s | 19 s | 10 s |
| Cores, up to the 90%: computing | 31% | 37% | 23% | 24% |
| ... sending, and on disk | 1.8%, 1.3% | 0.7%, 1.6% | 0.5%, 1.3% | 0.6%, 1.6% |
| ... waiting for blocks; for gathers | 9%; 7% | 13%; 7% | 4%; 2% | 8%; 12% |
| ... for other parts of the gate | 4% | 5% | 1% | 3% |
| ... for the next gate, whose site a neighbour has | 34% | 21% | 16% | 42% |
| ... at the horizon, for a checkpoint | 0 | 4% | 14% | 0 |
| ... beside a task of their own machine | 8% | 9% | 3% | 5% |
| ... with no part in the run; loading | 4%; 0.2% | 2%; 0.5% | 34%; 1% | 3%; 1.3% |
| Machines: seconds of sending; mean Gbit/s | 77%; 0.49 | 80%; 0.61 | 53%; 0.29 | 78%; 0.53 |
| Machines: disk busy, mean and most | 1%, 2% | 1%, 2% | 1%, 2% | 1%, 3% |
| **Why the last was last** | A slower machine: its host took 22% | Waiting for a slower one, whose host took 31% | More work: an owner with no members did 3.9 times the median's | Waiting for others |

The last reading took 45 s, in which the cores were 5% busy. It gathers every site first.

| | Typical | The slowest 1% |
|---|---|---|
| A step of a gate | 12 ms | 6 s |
| A payload of 10 MB or more | 4.1 s | 19 s |
| A checkpoint's copy of a shard | 2 s | 67 s |

### What stands in the way

The machines mostly waited, and for these things. The seconds are estimates from the counts of gates.

| Seconds | For what | The measurement | What might help |
|---|---|---|---|
| about 650 | Links, and the gate before | A calm layer took 26 to 31 s, and has 9 s of work for each core. Machines sent in 80% of all seconds, at two thirds of their links' speed | Fewer bytes: a checkpoint gathers each site and then copies it whole. Shards of blocks would save the gather, and half of the copy is already on the other member |
| about 350 | Three losses | They cost about 100, 170 and 80 s, of which silence and loading are 22 to 60. The rest is the checkpoint's age, since 18 were committed and their slowest copies took a minute | The same. A commit waits for the slowest of 120 chains of gather, write and copy |
| about 220 | A bug | The second loss put the run in quarantine, as the small sites at the chain's ends had been far ahead at the first. In quarantine it had no members for 630 s | Mended in bd28ce6c for losses that leave no trace, and not run again at this size. A crash or a `kill -9` still costs the members for 15 layers or more |
| about 100 | Slow machines | One whose host took 31% held all others at the horizon for a minute, before a spare took its place | Dealing a late part again |
| 45 | The last reading | 3 s of work for each core | Reading a spread site where its blocks are |

With faster cores the links decide, so this run was further from its limit than those on AVX2 below, which computed for 63% of a calm layer.

## The question, before any machine was borrowed

No job has yet run on the target's 96 machines. [The runs on 47](the-targets-size.md) kept one node's trace, so what the others waited for is a guess.
Since then the last reading has become local, checkpoints come more often, and a run lays itself out for the coming bonds. Groups are to replace lenders next.

1. On 96 machines of 8 cores, of which eight are lost each hour, how far is the job of 32,768 from the least time that this hardware could need?
2. What does each machine do meanwhile, and what does it wait for? Is there a long tail, and whose is it?

One host cannot answer these: the state has 137 GiB, and pretend links cost no CPU time and have no disks beside them. Four machines first rehearse the scripts.

## The method

    BONDCHAIN_TRACE=FOLDER bondchain node ...                                 on each machine, with
    python -m benchmarks.cluster.machine_load FOLDER/NODE.load INTERFACE DATA_FOLDER
    python -m benchmarks.cluster.target two_charges FOLDER --seed 2701        Hubbard: 120 qubits, bond 32,768, 62 layers, 3,571 gates
    python -m benchmarks.cluster.where_time_goes FOLDER --layers 32 36 41

The 96 machines were virtual, with 8 cores of an AMD EPYC and 32 GiB each. Three more were the coordinators. The two runs that were stopped had only AVX2, with which a gate takes about twice the CPU time. So their seconds do not compare with the table's.
Traffic went through tunnels that use the machines' cores. With all sending at once in the first run, TCP gave 0.5 to 2.6 Gbit/s, and 1.2 in the median. A machine drawn at random was cut off for good every 450 s.

A phase is a band of layers, and a machine has finished it after its last gate in those layers. Cores' time is CPU time from the traces, and the rest is shared out by what the node said that it waited for.
A second counts as one of sending if the machine's link carried 0.1 Gbit/s either way.

## With lenders, at 2092df1c

**The run was stopped after 870 s, at gate 2,492.** Its pace had been steady for ten layers, and the rest would have used the machines' time that the run with groups needed. So its whole time is projected, and it gave no answer to check.

| | Took | The limit | How the limit was counted |
|---|---|---|---|
| A layer at the cap | 58 s | 19.5 s | 15,000 core-seconds in gates, over 768 cores. One pass of the state over the links would take 10 s |
| The whole job, projected without a restart | about 2,000 s | about 650 s | The growth and 30 such layers |

| | Layers 0 to 31: growth | 32 to 35 | 36 to 40 |
|---|---|---|---|
| Half of the 39 owners had finished at | 215 s | 437 s | 742 s |
| 90% | 240 s | 470 s | 760 s |
| The last | 272 s | 537 s | 828 s |
| **The tail** | 32 s | 66 s | 68 s |
| Cores, up to the 90%: computing | 28% | 34% | 34% |
| ... sending, and on disk | 1.5%, 0.4% | 0.4%, 1.1% | 0.8%, 0.9% |
| ... lenders that waited for a part | 50% | 40% | 39% |
| ... idle beside a task of their own machine | 2% | 2% | 3% |
| ... owners that waited for a neighbour | 15% | 17% | 17% |
| ... owners that waited for lenders; blocked | 1.7%; 1.2% | 3.0%; 2.1% | 3.8%; 1.7% |
| Machines: seconds of sending; mean Gbit/s | 50%; 0.28 | 57%; 0.35 | 56%; 0.32 |
| Machines: disk busy, mean and most | 0%, 1% | 2%, 8% | 2%, 7% |

| | Typical | The slowest 1% |
|---|---|---|
| A task of a gate, whole or lent | 1.0 s | 16 s |
| A payload of 10 MB or more | 3.8 s | 14 s |
| A smaller one | 16 ms | 0.4 s |

**Why the last were last: more work.** One owner was among the last three in every phase. It had 2.1 to 2.5 times the median owner's work, and was in a gate 88 to 99% of the time. It held three sites and lent nothing,
probably since its link had been measured at 0.5 Gbit/s, where TCP gave 1.1. All others waited for it, while 55 lenders were idle for two thirds of their time. The host took at most 3% from any of the last.
We first took it for a slow machine, as its gates took 45 s. But gates of the same size took as long wherever they ran whole.

**So the machines mostly waited, and it is their coordination that must change.**

- The layer is as slow as the worst range, and lending helps only ranges with a good link. [Groups](../network/groups.md) must be cut for the worst range.
- We first read that a part keeps only five of eight threads busy. That was the trace's fault: it shared the idle time out among cores that were helping too. It is nearly seven.
- The run shrank from 30 owners to 12 in its first 7 s, and came back to 39 in eleven more layouts, when a site took up to 14 s to move.
- Checkpoints were committed at 211, 467, 558, 725 and 858 s. Both machines that were lost were lenders, which cost no restart. An owner would have cost two to four minutes.
- The time left swung between 870 and 31,000 s.

## Groups on 18 machines: the question

Do groups work with sites of 1.5 GiB, on real links and in 32 GiB, and how near the limit do they come? One host has neither the memory nor such links.
A chain of 48 qubits has 17 bonds at the cap, and so on 18 machines as much work for each as the whole job has on 96, for a fifth of the cost.

**The first try, at cba5bb08,** had `--qubits 48 --layers 8 --seed 1`, and machines with AVX-512. It was stopped after 495 s, in its last reading, so its answer was not checked. No machine ran out of memory.

| | Layers 0 to 31 | 32 to 37 | 38 and 39 |
|---|---|---|---|
| Half; 90%; the last had finished at | 106; 113; 116 s | 326; 332; 340 s | 422; 459; 493 s |
| Cores computing | 50% | 54% | 33% |
| ... waiting for blocks; for other parts of the gate | 10%; 4% | 10%; 5% | 7%; 8% |
| ... for an owner's order, or a neighbour | 26% | 13% | 34% |
| ... for gathers | 0 | 1% | 7% |

A calm layer took 33 to 43 s, where its work over the cores is 23 s. **The end was worst:** two layers took 170 s.

- The host took 35% from one machine. It was put aside, taken back, and then held its gates up threefold.
- The layout changed five times in the last three layers, for foreseen gains of 4 to 26%, and each change moved gigabytes. The last dissolved the groups before the reading.
- The first checkpoint was committed after 315 s, and only one more followed.
- The slowest 1% of small payloads took 7 s.

## Groups on 96 machines: the question

Those four are mended. Does the whole job now end within half an hour, with the right answer, while a machine is lost every 450 s? What does a loss cost with groups, and what is the limit next?
The leader's load and the waits among 45 groups show only at this size.

**The first try, at 73bf2129, was stopped after 395 s,** since its checkpoints came too late for the job to end within half an hour.

| Share of the cores' time | 0 to 30 s | 30 to 90 s | 100 to 215 s: calm | 240 to 370 s: after the loss |
|---|---|---|---|---|
| Computing | 11% | 38% | 63% | 56% |
| Waiting for blocks, or other parts of the gate | 10% | 19% | 12% | 12% |
| Waiting for an owner's order, or a neighbour | 60% | 25% | 7% | 12% |
| Idle beside a task of their own machine | 3% | 8% | 9% | 9% |

- A calm layer took 40 s, against 58 with lenders. Its gates took 19,000 core-seconds, against 15,000.
- **The loss at 215 s threw 140 s away.** The silence and the loading took only 22 s. Checkpoints were committed at 52, 89 and 152 s, and none in the 165 s after the restart.
  A shard was written in 4 s, and at worst in 16. But its copy, which gives way to gates, took 2.7 s typically, 21 s at the 90% and 57 s at worst. A commit waits for the worst of 120.
- The layout changed 16 times in the first 90 s, and each time promised 34 to 96%.
- The hosts took 12 to 36% from three machines. Their gates took 50 to 60 s and set the pace, while three spares idled.
- Links sent 0.56 Gbit/s in the median, and no machine held more than 9.7 GiB.

**A second try on 20 machines, at ff7f22a1,** had the 48 qubits again, and a loss at 260 s. It took 647 s, where the limit is 189, and its 142 values were within 2.5e-7.
It took its layout after 2 s. But the hosts took up to five of eight cores from three machines, each just as it was first given large sites. We suspect that such a machine gets its memory only when it first touches it.
The first checkpoint was committed at 176 s, some 60 s after the slowest site had reached its layer: 25 s to gather, 6 to write, and 29 to copy. The loss cost about 210 s.

The question for 96 machines was then asked again, and [the table](#the-table) is its answer. All these runs held 840 core-hours.
