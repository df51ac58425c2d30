# The U(1) job at 16,384 on 96 machines

**The job took 2,750 s on one set of hosts and [1,619 s on another](#the-second-run), with four machines lost each time.** So it meets the half hour only on the quicker ones. That is 1.5 and at most 1.2 times the model, where the aim is 1.25, and 4.6 and 5.0 times the limit.
Both runs have the state digest 0cdf36492c34a794a98e62af9bffc8ef. Their 190 values were within 9.1e-8 of the exact answer, and `verify` passed on both histories. What follows is of the first, at 753727b4. [A third run](shorter-layers-on-real-machines.md) has later code.

    python -m benchmarks.cluster.target one_charge FOLDER --seed 3003          64 qubits, 118 layers, 2,903 gates
    python -m benchmarks.cluster.where_time_goes FOLDER --layers 68 86 101

The machines and [the method](where-the-time-goes.md#the-method) are those of the job with two charges: virtual, with AVX-512, and their memory touched beforehand.
Machines drawn at random lost power at about 225 and 1,125 s, and were cut off at 675 and 1,570 s. None came back.

## Where the time went

| | Seconds | How it was counted |
|---|---|---|
| From the file to the answer | **2,750** | |
| **The limit** | **600** | The CPU time of the gates and readings that survived, over 768 cores. That includes the reduction that each slice repeats. Whole gates would give about 440 |
| The longest chain of gates, as they were run | 1,174 | From the result |
| The model, which has no losses | 1,830 | At 2.0 Gbit/s, the median of the machines' own meters in this run, and a pace of 1.04 from the second trial. Before the run we predicted 2,070, from that trial's 1.55 Gbit/s |

| Layers | 0 to 67: growth, one loss | 68 to 85: two losses | 86 to 100: one loss | 101 to 117 |
|---|---|---|---|---|
| Half of the machines had finished at | 539 s | 1,334 s | 2,039 s | 2,677 s |
| 90% | 568 s | 1,365 s | 2,058 s | 2,704 s |
| The last | 578 s | 1,388 s | 2,065 s | 2,745 s |
| **The tail** | 10 s | 23 s | 7 s | 41 s, with the last reading's gathers |
| Cores, up to the 90%: computing | 22% | 30% | 30% | 29% |
| ... sending, and on disk | 1.0%, 0.6% | 0.9%, 0.9% | 0.9%, 0.9% | 0.8%, 1.0% |
| ... waiting for blocks; for gathers | 8%; 3% | 8%; 3% | 9%; 3% | 7%; 5% |
| ... for other parts and slices of the gate | 12% | 14% | 15% | 13% |
| ... for the next gate, whose site a neighbour has | 39% | 29% | 24% | 26% |
| ... at the horizon, for a checkpoint | 5% | 5% | 3% | 1% |
| ... beside a task of their own machine | 5% | 6% | 7% | 6% |
| ... with no part in the run, or no work | 5% | 3% | 9% | 11% |
| Machines: seconds of sending; mean Gbit/s | 40%; 0.22 | 43%; 0.29 | 43%; 0.30 | 41%; 0.30 |
| **Why the last were last** | Waiting for others: 1.1 to 1.3 times the median's work, in a gate a third of the time | The same | The same | The same |

A step of a gate typically took 17 ms, and the slowest 1% over 7 s. A payload of 10 MB or more took 1.5 s, and the slowest 1% over 10. The last reading took 28 s.

### What stands in the way

**Neither cores nor links are full. A layer waits for the slowest of its 16 to 18 gates, and a gate for the slowest of its machines, in each of its stages.** A calm layer at the cap took 36 to 38 s, with 11 s of work for each core.

| Seconds | For what | The measurement | What might help |
|---|---|---|---|
| about 750 | The stages of one gate, in turn | In the second trial a typical gate took 26 s: 3 until its first step, 4 to merge, 2 to 6 for rows, 2.5 to square, 4.5 to 8.5 to reduce, and 6.5 to write | [Fetching the next gate's blocks during the writing](../gate/replayed-layers.md), and a reduction that shrinks with its slices |
| about 550 | The slowest gate of each layer | 37 s against that 26. Hosts took 2 to 11% from the last machines, and eleven machines were called starved at some time | Dealing a late part again |
| about 390 | Four losses | The count of gates was back after 127, 79, 71 and 113 s, to within 13. The run kept its members each time | Younger checkpoints: the unsaved work was 68 s in the median, and 138 at most. The first commit after a restart took 70 to 150 s |
| Part of the above | Machines left out | After the fourth loss the groups had 83 of the 92 machines until the end, and ranges of four sites on eight or nine | Taking a machine back into a group once it is well again |

The first two rows are estimates, from a trial at an earlier commit. The time left was two to eight times too long in the first 450 s, and mostly within a third from 770 s on.

## The second run

**Its gain is the hosts', and not the code's.** The same gates took 0.54 of the CPU time, on processors with newer instructions, and hosts robbed fewer machines.
It ran 20c70e2a, with [fetching ahead](../gate/fetching-ahead.md) switched off in every second spell of 150 s. That gained nothing, and is not in the release.
It was begun only for that question, so its losses came late and close together: power at 970, 1,260 and 1,400 s, and a cut at 1,115 s. None came back, and the memory was touched beforehand.

| | Seconds | How it was counted |
|---|---|---|
| From the file to the answer | **1,619** | |
| **The limit** | **324** | As above |
| The longest chain of gates, as they were run | 643 | |
| The model, which has no losses | 1,330 to 1,680 | At the first run's pace times 0.54. The first is for that run's 2.0 Gbit/s, and the second for 1.3, the median of the machines' meters after this run |

| Layers | 0 to 67: growth | 68 to 85 | 86 to 100: two losses | 101 to 117: two losses |
|---|---|---|---|---|
| Half of the machines had finished at | 277 s | 712 s | 1,148 s | 1,585 s |
| 90% | 307 s | 735 s | 1,155 s | 1,605 s |
| The last | 328 s | 757 s | 1,167 s | 1,612 s |
| **The tail** | 21 s | 22 s | 12 s | 6 s |
| Cores, up to the 90%: computing | 20% | 26% | 31% | 32% |
| ... sending, and on disk | 1.1%, 0.5% | 0.9%, 0.8% | 1.0%, 0.9% | 1.0%, 1.1% |
| ... waiting for blocks; for gathers | 6%; 3% | 7%; 3% | 8%; 4% | 10%; 6% |
| ... for other parts and slices of the gate | 11% | 12% | 14% | 15% |
| ... for the next gate | 42% | 37% | 28% | 24% |
| ... at the horizon, for a checkpoint | 0% | 0% | 2% | 2% |
| ... beside a task of their own machine | 5% | 5% | 6% | 7% |
| ... with no part in the run, or no work | 12% | 8% | 6% | 2% |
| Machines: seconds of sending; mean Gbit/s | 47%; 0.28 | 48%; 0.38 | 54%; 0.47 | 60%; 0.53 |
| **Why the last were last** | Waiting for others: 0.9 to 1.4 times the median's work, in a gate a third of the time | The same | The same | The same. A host took 23% from one |

A calm layer at the cap took 24 s, with 6 s of work for each core. So quicker cores leave the shares as they were, and **the same things stand in the way.**
The count of gates was back 77, 50, 67 and 52 s after the losses, to within 13. Groups had 93 machines until the fourth loss, and then all 92 that were left.

## The two trials

Both had seed 3001, and were stopped a few layers after the cap began to bind, so neither has an answer. Each change between them was [replayed](../gate/replayed-layers.md), and none was timed by itself on these machines.

| | 3ae8bab2 | 16608988 | The whole run |
|---|---|---|---|
| Stopped after | 434 s | 616 s | |
| Gate 1,577 was reached at | 272 s | 225 s | About 385 s, after a loss |
| A layer at the cap | 28 to 40 s | 33 to 35 s | 36 to 38 s |
| What the replay had said | | 18.5 s | 27 s |
| Sets of cuts in the first 250 s | 9 | 15 | 3 |

**Our wrong guess was that the layout and the dealing were the bottleneck.** The cuts now stood still for 1,100 s, and a layer at the cap is no quicker. The three runs had other hosts, so a difference of a tenth means nothing.
The replays lack what the hosts take from single machines for some seconds, and were too hopeful both times.

Plain TCP between four machines gave one sender 1.6 Gbit/s to one peer, 1.8 to 2.9 over more connections to it, and 4.5 and 5.4 to two and three peers. With all sending at once, each got 2.1 to 2.6, however it sent.
So cargoes to different peers now go side by side, and none is striped. All these runs held 966 core-hours.

## The questions, before any machine was borrowed

Nobody has run this job: 64 qubits, bond 16,384, and 50 layers at that bond. It has so few large gates in a layer that each is cut into slices, which [the job with two charges](where-the-time-goes.md) hardly needs.
One host has neither the memory for its gates nor the cores, and its pretend links cost no CPU time.

1. What bounds a layer: the links, the part of a gate that each slice repeats, or the slowest machine? Eight layers at the full width and bond answer that, with one loss.
2. After what that shows is mended: does the whole job agree with its exact answer, with four machines lost on the way, and take at most 1.25 times what the model says for the links and cores that we measure?

A smaller question came from the first run's traces, in which one stream got 1.0 Gbit/s and four at once got twice that. Do two connections to the same peer carry more than one? Four machines answer it with plain TCP.

Before the whole job, the first run again: do the new dealing, the streams side by side and the two writers gain on real links what their replays say, and what does a `kill -9` cost now?
A narrower chain on fewer machines is no cheaper, since 42 qubits need 102 layers to grow, where 64 need 68.

Does fetching a gate's blocks ahead shorten a layer on real links? One host shows no gain beyond its noise, a replay shows 6%, and replays have been wrong twice.
Two runs would get different hosts, so one run switches it on and off every 150 s. It was to stop after six spells at the cap, but was so far on after four that we let it end.
