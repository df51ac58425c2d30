# Shorter layers, tried on real machines

## The questions, before any machine was borrowed

Replays were too hopeful twice, and one host has neither the memory for a gate at 16,384 nor real links.
A chain of 36 qubits with strong U(1) gates reaches that bond in 22 layers, with seven bonds at the cap. On 24 machines each has the work that it has in [the whole job](one-charge-on-96-machines.md), for a twentieth of the cost.

1. At 71eedc1b, which stage of a gate waits for what, and how do real machines scatter?
2. Do the changes that follow from that shorten a layer there, in turn with the old code on the same machines?
3. Only the whole job on 96 machines, with four losses, shows whether it now ends within half an hour.

## The answers in short

| | Before | Now | Asked |
|---|---|---|---|
| The U(1) job on 96 machines, four lost | 2,750 s, or 4.6 limits | **2,204 s, or 3.9 limits** | 1,800 s |
| ... a calm layer at the cap | 37 s | 29 s | 22 s |
| 36 qubits on the same 24 machines, in turn | 260, 301, 313 s | 222, 237, 231 s | |
| Hubbard at 4,096 on 32 nodes of one host | 28.3 s | 26.9 s | 20 s |
| The hot region on one host | 31.9 s | 29.3 s | 27 s |
| [The long chain](../balancing/roaming-regions.md) | | 1.01 to 1.07 times as fast | 1.3 |
| [A climb](../readout/stalled-estimates.md), in capped runs: the mean; the worst | 2.6; 6.6 | 2.2; 6.3 | 1.5; 3 |

**Every aim is missed.** Hubbard at 32,768 was not run again.

## On 24 machines

The circuit is `Quench("hot_spot", 36, None, 0, seed)`, grown to 16,384 and cut after 30 layers. Every run passed the check against its exact values, and all runs of one seed had the same digest.

| Seconds, in the order of the runs | Seed 5101 | 5102 | 5103 |
|---|---|---|---|
| With [overlapping stages](../gate/overlapping-stages.md), [a group for the shoulder](../balancing/late-machines.md) and [spare pages](../gate/spare-pages.md) | 222 | 237 | 231 |
| 71eedc1b | 260 | 301 | 313 |
| With spare pages alone | 271 | | |

The gain is 1.17, 1.27 and 1.35. The new code always went first, so hosts that grew slower would flatter it. **No single change's gain is shown on real machines.**
The run with spare pages alone got groups of 5, 6, 5 and 5 where 71eedc1b had 5, 6, 6 and 5, and that outweighs what the pages can gain.

**A wrong guess: TCP.** One stream in a hundred carried 0.3 Gbit/s while its two ends were otherwise idle, and these machines use BBR. So five machines each sent three bursts of 160 MiB at once, six times in each setting:

| Mean seconds | Idle cores | Eight busy processes | The same at the lowest priority |
|---|---|---|---|
| BBR | 1.88 | 2.08 | 2.28 |
| CUBIC | 1.73 | 2.12 | 2.32 |

Neither matters, so we set no congestion control and no priority. A machine moves about 2 Gbit/s however it sends.

## The whole job on 96 machines

It ran 851593a7 with seed 3003, as [the first two runs](one-charge-on-96-machines.md) did, and has their state digest. Its 190 values were within 9.1e-8, and `verify` passed on its history. The memory was not touched beforehand.
Machines lost power at 229 and 1,146 s, and were cut off at 589 and 1,563 s. None came back.

| | Seconds | How it was counted |
|---|---|---|
| From the file to the answer | **2,204** | One run |
| **The limit** | **571** | The CPU time of the gates and readings that survived, over 768 cores |
| The longest chain of gates, as they were run | 1,149 | From the result |

These hosts computed about as fast as the first run's, whose limit was 600 s. Their links were slower: 1.15 Gbit/s in the median by the machines' meters, against 2.0. They withheld 11% of the median machine's time, and 24% from one in ten.

| Layers | 0 to 67: growth, one loss | 68 to 85: one loss | 86 to 100: two losses | 101 to 117 |
|---|---|---|---|---|
| Half of the machines had finished at | 475 s | 1,101 s | 1,676 s | 2,142 s |
| 90% | 500 s | 1,126 s | 1,687 s | 2,163 s |
| The last | 528 s | 1,134 s | 1,698 s | 2,204 s |
| **The tail** | 29 s | 8 s | 12 s | 41 s, with the last reading |
| Cores, up to the 90%: computing | 24% | 35% | 39% | 37% |
| ... sending, and on disk | 0.8%, 0.8% | 0.8%, 1.1% | 0.9%, 1.3% | 0.7%, 1.2% |
| ... waiting for blocks; for gathers | 7%; 4% | 8%; 5% | 11%; 5% | 9%; 6% |
| ... for other parts and slices of the gate | 8% | 9% | 9% | 9% |
| ... for the next gate, whose site a neighbour has | 39% | 27% | 20% | 25% |
| ... at the horizon | 5% | 5% | 3% | 1% |
| ... beside a task of their own machine | 6% | 7% | 8% | 8% |
| ... with no part in the run, or no work | 5% | 2% | 3% | 4% |
| Machines: seconds of sending; mean Gbit/s | 40%; 0.25 | 45%; 0.36 | 52%; 0.42 | 47%; 0.40 |
| **Why the last were last** | Waiting for others: in a gate for 19 to 40% of the time | The same, 53 to 59% | The same, and hosts took 5 to 14% | The same. A host took 20% from one |

A step of a gate typically took 8 ms, and the slowest 1% over 5.8 s. A payload of 10 MB or more took 1.4 s, and the slowest 1% over 8.3. The traces were thinned before they were collected, so smaller payloads are not counted.

### What stands in the way

| Seconds | For what | The measurement |
|---|---|---|
| about 700 | One gate on five machines | Of 860 large gates the typical one took 24.6 s, for 84 machine-seconds of steps and 11 s of CPU time a core. A sixth machine gains 8%. Each slice repeats the reduction, and a stream carried 0.55 Gbit/s in the median |
| about 220 | Gates that scatter | One in ten took over 30.7 s, and a layer's slowest 33 s. So a calm layer took 29 s. One stream in twenty carried under 0.21 Gbit/s, and a bundle has only one holder |
| about 300 | Four losses | The count of gates was back after 88, 76, 54 and 80 s, to within 11. The first commit after a restart came after 57 to 76 s. The unsaved work was 54 s in the median, and 273 at most |
| about 200 | A small group in the middle, during the growth | From 290 to 490 s its four robbed machines took 40 to 58 s for a gate, and the others 20 to 25. All waited at the horizon. Sizes go by the model and by speeds, and not by how long each group's gates have taken |

The seconds are estimates: the first is 50 layers times 24.6 less 11, and the second 50 times 29 less 24.6. **Even with no loss and no scatter, these gates would need about 1,500 s.** So 1,200 s needs a gate that gains from more machines, and so a reduction that they share, which these links cannot carry.

**Not tried, and likeliest to gain:** sizing groups by their gates' measured times, and fetching the earlier of a gate's two sites ahead.

**Left unexplained:** the layout changed 43 times within attempts. Of those, 20 moved off a machine that was put aside, as for being starved or for a slow disk, and 11 off a link that read four times worse than most. We cannot tell how many of those links were really slow, and a test on crowded cores once saw two sound members left out for 10 s.
Groups had 90 of the 92 machines at the end.

All these runs held 700 core-hours.

## On one host

Three runs each, in turn, on a host of 32 threads that grew quieter meanwhile. The seed was 31, and all digests were equal.

| Seconds | 37afcbba | d66170f3 |
|---|---|---|
| `BONDCHAIN_LINK=1,0.2 python -m benchmarks.large_bonds hubbard --qubits 48 --bond 4096 --layers 12 -- --nodes 32 --threads 1` | 30.1, 28.3, 27.0 | 29.1, 26.9, 26.9 |
| The same on one node of 32 threads | 18.3, 16.5, 15.8 | 17.0, 15.8, 13.3 |
| `python -m benchmarks.lending hot_region --bond 4096 --layers 10 --nodes 16 --threads 2 --link 2,0.2 --only lend` | 31.9, 32.6, 30.5 | 32.3, 29.3, 27.7 |
| `python -m benchmarks.large_bonds ising --qubits 400 --bond 32 --layers 400 -- --nodes 8 --threads 1` | 4.4, 3.4, 3.3 | 3.9, 3.4, 2.7 |

The ranges overlap, so these show only that nothing has lost. [Hubbard](../network/hubbard-on-one-host.md) and [the hot region](../gate/overlapping-stages.md#what-each-change-gains) are bound by the host's 16 cores.
