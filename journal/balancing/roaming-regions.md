# Hot regions that jump about: the chain of gates and its crossings set the pace

This continues [ninety-six-machines.md](ninety-six-machines.md) and [running-ahead.md](running-ahead.md).

## The problem
On 96 machines of 2 cores, a chain of 1,500 qubits with three moving hot regions took 310 s, where its gates' CPU time allows 88. Cores computed for a third of the time. They waited for a neighbour's
site for 32%, at the horizon for 12%, and had a task but no CPU for 10%. The aim was to make it 1.3 times as fast. **We missed it:** the gain is 1 to 3% on one host, and 4 to 7% in a model of the 96 machines.
Nothing here was run on separate machines.

`roaming` of `benchmarks/workloads.py` is a circuit of that kind. Its regions have bonds of 128 and 256, so a site has 1 MiB, and a large gate and a small one take turns. We call those two layers a *cycle*.

## Where the time goes
A sixth of the job, on a sixth of the nodes: 250 qubits and 306 layers, with `BONDCHAIN_LINK=1,2` and `--nodes 16 --threads 2 --max-bond 256 --cutoff 1e-10`. Three traced runs at e58d7dec, on a quiet host of 32 virtual cores.

| | |
|---|---|
| The gates | 15.0 to 15.1 s |
| The limit: their CPU time over 32 cores | 6.2 to 6.5 s |
| The longest chain of gates | 9.0 to 9.4 s |
| Cores in gates; helping | 34 to 35%; 12 to 13% |
| Waiting for a neighbour; with a task but no CPU | 30 to 31%; 13% |
| Sending and deciding; with no work | 5%; 2 to 3% |
| A site's way to a neighbour: typical; the slowest 1% | 10 ms; 27 to 36 ms |

So one host shows the same picture. A cycle takes 100 ms. The chain of gates is 61 of those, and two crossings are 20.

**Cores with a task but no CPU need not be waiting for the interpreter.** A thread that finds no gate ready sleeps inside the native loop, and that counts as a task.
The loop's tasks lasted 276 to 288 s and used 160 to 168 s of CPU time, while all deciding took 10 s.

## What the model says
`benchmarks/balance_model.py traced --machines 96 --threads 2` has the real balancer, and gates and crossings as slow and as scattered as the 96 machines'. **These seconds are modelled,** for 1,006 layers, with steps of 3 ms.

| | Three seeds on which we tried things | Four new seeds |
|---|---|---|
| A lead of 128 layers, as the real run had at its 13 layers a second | 43.1, 50.0, 46.2 | 50.1, 46.5, 51.0, 53.2 |
| **A lead of 512** | 41.4, 43.2, 45.2 | 47.1, 45.1, 46.8, 54.0 |
| ... and 192 machines | 39.9, 43.7, 44.5 | |
| ... and links that take no time but their handling | | 36.1, 34.3, 34.7, 39.3 |
| ... and swings as wide as a range | 42.3, 43.9, 44.5 | |
| ... and those, with crossings priced 14 ms higher | 43.1, 43.5, 44.8 | |
| ... and moves at a third of the price | 42.2, 42.8, 45.9 | |

**Twice the machines gain 1%, and perfect links only 1.34 times.** The run is a chain of gates through whichever region lags. No way of cutting a region shortens that chain by much.
These are modelled milliseconds for a cycle of a hot chain with fixed cuts, at the better of the two ways to place them:

| Sites on a node of 2 cores | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|
| Steady links: cuts that stand; that swing by 2 | 99; 103 | 116; 114 | 112; 110 | 113; 128 | 135; 130 |
| Scattered links | 127; 132 | 131; 124 | 129; 117 | 129; 119 | 128; 133 |

A narrow range has a helper for its gate and two crossings in a cycle. A wider one has one crossing and no helper. So we did not build a finer model of a cut's wait into the balancer, which could win a tenth at most.
Nor did we have both sides apply the small gate: the one crossing that is left would carry two sites over the same link.
With faster machines and steady links, the forecast's reach (a third), its haste for cheap bonds (none, or twice) and narrower swings each moved the mean by 2% or less.

## What changed
- **Sites run 40 s ahead, not 10,** still between 128 and 512 layers. A region that is far from the present ones can then begin while those still run.
  They go beyond 10 s only as far as their old values can be retained. A checkpoint that is over 10 s and 128 layers away is now taken from those values, so a crash sets the slowest site back no further than before.
  It costs more retained values, within the same twentieth of a node's memory. A chain that fits one host is too short to get so far ahead, so the gain is only modelled.
- **A site that has come out of the native loop no longer waits behind a long gate.** It may wait 1.5 ms for others to share its message. But that was looked at only between gates, so a thread could begin one of 50 ms with a site due at a neighbour.

Seconds of gates with both changes, in turn with e58d7dec, on three new seeds and links of `1,2`. Each pair had the same bits. The gain is no larger than the host's drift.

| Qubits × layers, nodes × threads | Before | After |
|---|---|---|
| `roaming`, 250 × 406, 16 × 2 | 18.6, 19.4, 18.3 | 18.1, 18.9, 18.2 |
| `roaming`, 500 × 306, 16 × 2 | 20.9, 20.7, 20.4 | 20.0, 20.1, 20.2 |
| `hotspot`, 1,500 × 160, 32 × 1 | 11.9, 11.7, 11.4 | 11.1, 12.2, 11.6 |

The last two keep the cores busy for 70% of the time, and so have little to gain.

## What stands in the way
A gate at bond 256 is [little faster on several threads](../cores/threads-in-a-gate.md), and a site takes 8 ms on a link of 1 Gbit/s. A shorter gate or a faster link would help, and another balancer would not.
