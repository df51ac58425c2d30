# Short runs keep an even first layout, and a move waits for the one before

The rule by which a run counted as short was [replaced later](#the-length-of-a-run-cannot-be-guessed). This continues [measured-links.md](measured-links.md).

## Balancing made short runs slower
On 8 and 24 machines of 8 cores, runs of one or two seconds took up to 70% longer with balancing than with `--no-balance`.
We suspected too few machines, or the horizon. The histories of those runs showed three other causes.

| Seen in the histories | Cause | Now |
|---|---|---|
| `fsim` made no move, and took 2.2 s against 1.7. One range had 22 to 26 sites, where the mean was 62 | A node was judged by its timings in earlier runs. That one had been slow, so it got a narrow range, whose cuts could swing only 8 layers. But these runs wait for the cuts, and their cores are busy for a third of the time | Timings from before a run do not count. That removes a constant |
| `lab` at cap 8 began on 16, 8 and 11 of 24 machines, in three runs in a row | The same timings corrected the cost of a gate, so the circuits that ran before chose the number of machines | The same cure. It begins on 8 every time |
| `windows` and `hotspot` moved most of the chain after 0.6 s, expecting to save 50 to 70%. Even cuts were done after 0.75 to 0.85 s | The forecast expects a hot spot to last. Moving once staying has cost as much is a good rule for a long run, but it can double the time of a short one | A run is not balanced while a move's fixed price is over a tenth of its expected length |
| Those two also left a node "for a slow link" after 0.15 s | That move counted as forced, so it had no price | The same cure |

The fixed price grows with the links' delay. So the rule holds back runs of under about 2 s on those machines, and of under 0.3 s on one host.
Draining and shortage of memory are not held back. A run's length is expected from the pace of its slowest site so far.

Seconds of gates on 24 virtual machines of 8 cores, with seed 41 and all variants in turn on one running cluster. Every run is shown, and all runs of a circuit
gave the same bits. The links measured 0.3 to 1.7 Gbit/s and round trips of 1.2 to 3.4 ms, and gates took up to 1.4 times as long as on the machines above.

| | `--no-balance` | Both old rules | An even first layout | **And no move in a short run** |
|---|---|---|---|---|
| `windows`, 120 layers | 1.45, 1.07, 1.11 | 1.55, 1.62, 1.23 | 1.42, 1.91, 1.19 | 1.17, 1.12, 1.02 |
| `hotspot`, 80 layers | 1.12, 1.10, 1.14; 1.13, 1.10, 1.11, 1.15 | 1.87, 1.52, 1.21 | 1.42, 1.16, 1.22 | **1.58**, 1.12, 1.17; **1.41, 1.60**, 1.05, 1.15 |
| `fsim` | 2.38, 2.16, 2.45 | 2.20, 2.13, 2.00 | | 2.22, 2.06, 2.41; 2.15, 2.07, 1.92, 2.01 |
| `lab`, cap 8 | 0.93, 0.88, 0.77 | 0.79, 0.66, 0.67 | | 0.45, 0.42, 0.42 |
| `front`, 800 layers | 1.45, 1.43 | | 1.39, 1.36 | 1.51, 1.46 |
| `disordered`, 3 million gates | 7.50, 7.79 | 8.05, 6.13 | | 7.26, 6.44 |

`fsim` did not show its old loss with the old rules either, so the cause given above for it is not proven.

**`hotspot` still loses in three runs of seven.** Its first hot spot holds the slowest site back from the start, so after 0.65 s the run seems to be a long one.
It then moves most of the chain, and whether that pays is luck. Expecting the length from halfway between the slowest site and the mean stops that move in the model. But it also gives up most
of what balancing gains in two seconds, so we did not take it. **Modelled** seconds on 24 machines, at 2 Gbit/s and a round trip of 1 ms; means of five seeds:

| `benchmarks/balance_model.py` | `jump` | `front` | `windows`, 200 layers |
|---|---|---|---|
| Before | 21.0 | 1.63 | 1.67 |
| **By the slowest site** | 21.7 | 1.96 | 1.79 |
| Halfway to the mean | 22.7 | 2.15 | 2.04 |
| Even cuts | | 2.30 | 2.16 |

**What it costs.** As that table shows, a run of about two seconds now moves later, also where an early move was right. Real runs agree. On one host, as eight nodes of 4 threads with
`BONDCHAIN_LINK=1.5,1`, three seeds in turn with 7d6cd4f:

| | `front`, 800 layers | `windows`, 600 qubits, 240 layers | `hotspot`, 600 qubits, 200 layers | `disordered`, 500 qubits, 2,000 layers |
|---|---|---|---|---|
| Before | 1.75, 2.09, 1.74 | 4.33, 3.78, 3.94 | 4.45, 4.52, 4.80 | 3.57, 2.87, 4.45 |
| Now | **2.18, 2.31, 2.25** | 4.37, 3.71, 3.91 | 4.56, 4.40, 4.66 | 3.72, 2.94, 4.39 |

A machine that is really slow now gets an even share until it has been timed. And the rule leaves out the time that sites travel, which would hold `jump` back for many seconds.

**Tried on the 24 machines, and dropped,** since none gained beyond the noise:

| | With | Without |
|---|---|---|
| A first horizon as far as the run would get in a second with every bond at the cap: `fsim`, medians of seven | 2.04 | 2.07 |
| ... `disordered` | 7.48, 6.80 | 7.26, 6.44 |
| Swings of at most 16, as even cuts have: `fsim` | 2.25, 2.19, 2.35 | 2.22, 2.06, 2.41 |
| Handling of 7 ms at a crossing, not 3: `fsim` | 2.05, 2.18, 2.09 | The same |

**Tried without, and kept.** In the model, with four seeds, `front` on 32 nodes of one core took 11% longer without `Fronts`, and 9% longer without
the reserve for spare nodes.

## The length of a run cannot be guessed
That rule, by the slowest site's pace, did not last. On three fresh seeds and another 24 machines (commit 301ba30), all three runs of `windows` and two of
`hotspot` moved after 0.7 to 0.9 s, and took 27 to 40% longer than with even cuts. Hot spots come and go, so a site that is held back for half a second can
finish in the next half. We had taken three bad runs in seven for bad luck, when they were the rule's own fault.

Now a run moves only once it *has lasted* ten times a move's fixed price. That needs no guess, and one constant fewer. A longer run pays for it with up to two seconds on a
poor layout, once. **Modelled** seconds, one seed:

| | `jump` | `hotspot` | `windows` | `front` |
|---|---|---|---|---|
| 24 machines, by the slowest site | 22.2 | 3.9 | 1.8 | 2.0 |
| ... **by the time so far** | 23.8 | 4.4 | 2.2 | 2.2 |
| 32 nodes on one host, by the slowest site | | 14.3 | 5.1 | 4.9 |
| ... **by the time so far** | | 14.2 | 5.0 | 4.9 |

The model favours moving, as it did for the real runs that lost. [The true cost](#what-the-wait-costs-where-balancing-pays) was measured later.

## On 1 to 24 machines
We then measured that rule at f73cd07, on three fresh seeds, and on six for `disordered` on 24 machines. [figures-before-0.3.md](../testing/figures-before-0.3.md#more-machines) has the runs.
No run restarted. This is the median time with balancing, divided by that with `--no-balance`:

| Machines | `disordered` | `fsim` | `windows` | `hotspot` | `lab`, cap 8 | `regions` | `idle` | `staircase` |
|---|---|---|---|---|---|---|---|---|
| 3 | | 0.95 | 0.97 | 0.95 | 1.00 | | 0.71 | 0.93 |
| 8 | 0.91 | 0.94 | 1.09 | 0.99 | 0.90 | 0.54 | 0.87 | 0.91 |
| 24 | 0.96 | 0.90 | 0.94 | 0.94 | 0.71 | 0.64 | 0.94 | **1.10** |

**The loss of 27 to 40% is gone.** On 8 and 24 machines, no run of `windows` or `hotspot` moved a cut.

**`staircase` loses on 24 machines,** by 19, 9 and 7%. Each run moved once, after 1.7 to 1.9 s of its 4.2, expecting to save 45 to 49%. It narrowed the ranges in the first third of the chain,
widened the very first, and left the last third alone. We think that the forecast, which looks only a little way ahead, fits the cuts to a wave of work that then moves on.
The model loses 7% too, so a cure can be tried there. We have none yet. On 3 and 8 machines the same circuit gains.

**`disordered` is slower on 24 machines than on 8,** 6.2 s against 5.1 over six seeds, though the bound halves. Even cuts are no better there, with 6.5 s. Both vary widely: 4.9 to 7.4 s, and
4.3 to 7.5. So balancing lost three rounds, by 13 to 72%, and won three, by 16 to 34%. The four moves that we looked at all relieved one of the same two machines, as did two of `staircase`'s three.
But those two were among the 8 as well. The model has 24 machines faster than 8, by 2.5 s against 3.1, so it lacks the cause, and we have not found it. At f33ae77, other machines took 4.0 s. [That was no regression](same-machines.md).

**The driver favoured the second variant,** or seemed to. It always ran the default first, and on one machine, where both variants do the same, the default was the slower in seven rounds of nine.
Variants now take turns to go first, so with these seeds `--no-balance` led in two rounds of three. Those nine rounds are published as they were. Nine like them on three machines were made again:
in the old order, their ratios had been 1.14, 1.01 and 1.05, for `windows`, `hotspot` and `lab`.

### What the wait costs where balancing pays
We had thought that the model overstated it. On 32 virtual machines of *one* core it is large. These are seconds of gates of `hotspot`, 1,500 qubits and 100 layers at cap 256, in two series of six fresh seeds,
with the rules in turn on one running cluster at 00ad96f. All runs of a circuit gave the same bits, and one with even cuts took 7.0 s.

| A run's length is taken from | First move after | First series | Second series |
|---|---|---|---|
| The slowest site's pace | 0.3 to 0.6 s | 3.36, 2.63, 2.58, 2.78, 2.64, 2.62 | |
| **The time so far** | 1.3 to 1.5 s | 5.19, 3.73, 3.57, 3.71, 3.08, 2.68 | 2.57, 3.20, 2.57, 3.53, 3.22, 2.70 |
| ... plus the work that is left, divided by the cores (7775b7f) | 0.4 to 0.6 s | | 2.54, 2.85, 2.63, 2.78, 2.64, 2.69 |

By the medians, the present rule is 38% slower than the first, and 11% slower than the last. The last is nearly a lower bound on the run's length, so it should still hold back short runs on many cores.
In the model it does: on 24 machines of 8 cores, `windows` and `hotspot` make no move. But there `staircase` moves earlier and more often, and takes 5.4 s in place of 4.7 (four seeds).
That is already the circuit on which balancing loses, and we have not run this rule on such machines. It also fails one case of `test_a_run_keeps_its_layout_until_it_can_bear_a_vain_move`.
So we took it out again. It [came back with two changes](same-machines.md#moving-sooner).

## `front` on 32 nodes of one core
It had become 9 to 14% slower than at 23a2faa. The planner counted 3 ms of handling for every crossing, so it gave the hot region ranges of 5 to 7 sites, where 23a2faa
gave 3 or 4, and left the other nodes nearly idle. But a node of one thread that holds a few hot sites has no queue for its interpreter or its cores. Handling is now 0.5 ms
for each thread, up to the 3 ms. Seconds of gates on 32 quiet cores (EPYC), with the variants in turn on one running cluster:

| | Three runs | Layouts |
|---|---|---|
| 23a2faa, the better of two each time | 3.07, 3.23, 2.99 | 19 or 20 |
| Handling of 3 ms | 3.07, 3.03, 2.83 | 8 to 10 |
| ... and moves that do not wait for the one before | 3.10, 2.96, 3.10 | 8 or 9 |
| ... or moves at a third of the price | 2.88, 2.65, 2.97 | 11 to 13 |
| **Handling of 0.5 ms** | 2.72, 2.69, 2.61 | 8 to 10 |
| ... and moves at a third of the price | 2.82, 2.65, 2.69 | 10 to 13 |
| ... or swings as wide as a range | 3.21, 3.30, 3.10 | 8 or 9 |

Our first guess, that the cuts moved too seldom, explains little. Then whole jobs on 32 nodes of one core, in turn with 23a2faa, on three fresh seeds.
The new code also has quicker gates. The host withheld some of its time during the first runs of 23a2faa.

| Seconds of gates | 23a2faa | f540483 |
|---|---|---|
| `front`, 800 layers, each seed twice | 4.13, 3.61; 2.73, 3.10; 2.67, 2.48 | 2.75, 2.74; 2.52, 2.79; 2.59, 2.58 |
| `hotspot`, 160 layers | 11.6, 8.1, 8.2 | 6.8, 6.8, 6.9 |
| `windows`, 120 layers | 5.2, 5.5, 4.4 | 4.4, 4.5, 3.7 |
| `lab`, 512 qubits, cap 64 | 4.59, 4.43, 4.47 | 4.51, 4.50, 4.47 |

## A move waits for the one before
[The simulator](../testing/bugs-found.md#layouts-that-changed-faster-than-messages) showed that a run crawls if layouts change faster than a message travels. Now each node reports when
it follows the newest layout and the payloads that it sent on adopting it have been acknowledged. Until all have, the balancer is not asked, unless a node has
to be emptied. Waiting only until the nodes had heard of the layout would have been simpler, but large sites travel for seconds after that. The table above shows no cost.

**Sites that are handed to a node that has just died** still cause a rollback, and we see no cheap way round. The sender still has them, but cannot tell whether
the dead node ran a gate on them and passed them on. Asking the node first would cost every move a round of orders, and a death just after its answer would roll back all the same.
