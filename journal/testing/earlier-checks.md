# The checks of the promises up to release 0.2

What the campaign, the simulator and other drivers counted, what each kind of fault cost, and the trials on separate machines.
[tests/promises.md](../../tests/promises.md) has the promises, and says what each kind of check does.

## For release 0.2

These were made for release 0.2, on one crowded host, while its last fixes were still going in. No result, saved state or checkpoint differed from the reference.
[The journal](audits.md) has each seed, each breach, and what was not checked.

| Commits | Check | What it held | Failures |
|---|---|---|---|
| `995bd89` | The audit, with a second checker | 227 faults, of all 109 kinds; 2,269 results compared | **3, since fixed:** two statuses and a confirmation |
| `eda0e8e` to `0cf2ff3` | The audit again | 158 faults, of all 109 kinds; 1,300 results and 242 states compared | **1:** a node that was refused memory ended ([known issue](../../README.md#known-issues)) |
| `bd1ea1b` to `0cf2ff3` | Each profile of the campaign, and 367 of the 1,227 faults of `make faults` | 493 faults; 5,370 results compared | **1, since fixed.** A further run of `large` [failed too](../../README.md#known-issues), as does `old` on two or three cores |
| `16f2461` and `ea5e7c6` | The simulator | 6,600 fresh seeds | **1:** two crashing runs got no verdict ([since fixed](../bugs/verdicts/two-crashing-runs-were-never-failed.md)) |
| `eda0e8e` | `make fuzz` | 2,972 cases compared, and 1,409 refused | 0 |
| `60ad095` | The audit, and scripts for what it cannot see | 122 faults, of all 109 kinds; 585 results and 106 states compared | **4:** one long wait, late checkpoints (partly fixed), a deleted run's files, and unequal shares |
| `f7b687a` | The audit again | 124 faults, of all 109 kinds; 427 results and 75 states compared | **3** limits of time, on starved cores ([known issue](../../README.md#known-issues)) |

Independent tests also attacked the clients, the core, the operator's tools and the fixes. They found bugs in every part, and again in most fixes, some of which lost data after an operator's restore or damage to two copies.
Those that are not fixed are the [known issues](../../README.md#known-issues). The last few fixes were not attacked, and came after these checks. The campaign, the fresh seeds and the fuzzers did not run again after `0cf2ff3`.

### Before that

Someone who had not written the code listed the promises, and held records against them: the campaign's, and those of a second driver of
real processes that shares no code with it and is not in this repository. No answer was wrong in any of them.

| Commits | Check | What it held | Failures |
|---|---|---|---|
| `42d80d7` to `1d92758` | The campaign and the second driver | 180 and 142 faults; 1,177 results and 2,702 checkpoints compared | **2, since fixed** |
| | The simulator | 2,800 seeds | 0 |
| `d063ccf` | The campaign, seeds 71011 and 71012, which had failed | 90 faults; 650 results and 1,375 checkpoints compared | 0 |
| | The campaign, seeds 72001 and 72002 | 55 faults | **1,** [the test's own error](bugs-found.md#a-rack-lost-before-an-empty-disk-was-repaired) |
| | The second driver | 77 faults; 224 results compared | **1, since fixed** |
| | The simulator, and runs on one host that were killed and resumed | 2,900 seeds, and 7 kills | 0 |
| `d8391ab`, after the last fix | The campaign, seeds 73001 and 73002, and the second driver | 50 and 26 faults; 447 results and 679 checkpoints compared | 0 |
| | The simulator | 400 seeds from 7,400,001 | 0 |

The fixed ones were a checkpoint that went backwards after a failover, a slow disk that was taken for a cut link, and a needless restart.
In seed 72001, the campaign took both copies of some results out of reach, and then waited for clients that needed them. With that fault
replaced, seeds 72001 and 72002 pass.

### Aimed at sweeps and shots

Later, another such person listed the promises afresh and wrote a new driver, of three coordinators with etcd, four machines and five users. Its faults,
of up to 26 kinds, went for jobs in mid-flight: kills, pauses, cuts, frozen workers, and old, empty or damaged disks. It compared results, partial results, histories,
statuses and the copies on the disks, but did not load checkpoints. Its checker caught all of 14 forgeries. **Every result had the reference's bits,** and nothing was lost but batches
and readings whose copies were all erased on purpose, which were computed again.

| Commit | Faults | ... that hit a sweep or shots in mid-flight | Sweeps, jobs of shots and other jobs hit | Jobs compared | Findings |
|---|---|---|---|---|---|
| `9ce854e` | 64 | 59 | 31, 34 and 39 | 412 | **3, since fixed** |
| `35f2673` | 96 | 85 | 53, 48 and 66 | 481 | Three submissions were refused when their compiler was killed. Since fixed |
| `7c174d6`, with paused workers and erased batches only | 15 | 15 | 4, 9 and 4 | 80 | Half-written files stayed. Since fixed |
| `92119cc`, after the last fix | 65 | 57 | 31, 32 and 44 | 304 | Three more such refusals, and nothing else |

A frozen worker held up its job for 25 s, during which it was called `running`. A partial result after exactly one large shot was answered with 500. And `verify`
saw a breach in every job in batches that had restarted. Two other alarms were the driver's own errors: it counted a spell in which the whole cluster was off
as `running`, and it took half-written files for saved ones.

## What each kind of fault costs

An older check measured that too. It ran at `697bfe3`, with seeds that had not been used before, and each seed once.

| Check | What it held | Breaches |
|---|---|---|
| The simulator, 1,000 seeds from each of 650,001, 3,320,001, 100,650,001, 10¹² + 4,000 and 10¹⁵ + 7,000 | 5,000 seeds. None got stuck | **1, since fixed** |
| The campaign, seeds 22200 to 22203 | 152 faults of 38 kinds, on 4 clusters | **0** |
| Before them, at `409c706`: the simulator | 6,000 other seeds of the same five kinds | **0** |
| ... and the campaign, seeds 22100 to 22104 | 190 faults. Four more alarms were [the test's own error](fault-test-changes.md) | **1, since fixed** |

Neither breach gave a wrong answer; each made a run compute something again. [The journal](bugs-found.md#the-two-that-the-last-check-left-open) has the causes and the fixes.

- In simulator seed 650175, jumps of the leader's monotonic clock made it retire an unreachable checkpoint after 9 s, where it was to wait for 12 s. No such checkpoint is retired any more.
- In campaign seed 22104, a run was restarted during a hand-over. Its node had been cut off by the fault before, which ended 0.1 s earlier.

This is far less than release 0.1 had at `1815ffa`: 100,000 seeds and 500 faults, with no breach.

    make faults FAULTS="--seed 22200 --clusters 4 --faults 152"        7 minutes on 12 cores

That campaign's 52,636 calls made 1,199 confirmed runs: 166 were cancelled on request, and the other 1,033 ended with the
reference's bits. Of those, 230 went by blocks, 537 used single precision, 249 were read in stretches and 136 climbed a ladder.
Histories show 315 restarts, which include each new rung, and 7,281 layouts. Of 1,987 checkpoints, 1,982 were loaded whole before they
were deleted, and equalled the reference at their gate. 1,332 calls to submit and 98 to cancel got no answer, and were repeated.
No process crashed, and no file lost both of its copies.

Time lost is the longest that any run showed no gate beyond its best so far, so it takes in the fault itself and
the work that is done again. Over all 152 faults its median was 2.1 s and its worst 38.9 s, in a fault that itself lasted 40 s.
The next two, of 24.2 s and 20.4 s, came after everything was killed for about 2 s. The grace period was 3 s. The cores were
crowded, so read each row beside "no fault". With four of a kind, the 99th percentile is nearly the worst.

| Fault | Count | Lasted, median | Time lost, median | 99th percentile | Worst |
|---|---|---|---|---|---|
| a node short of memory | 4 | 3.6 s | 1.3 s | 2.0 s | 2.0 s |
| a run that kills its nodes | 4 | 14.1 s | 0.9 s | 1.5 s | 1.5 s |
| a task raises | 4 | 2.2 s | 1.1 s | 7.3 s | 7.5 s |
| coordinator's corrupt disk | 4 | 2.5 s | 1.0 s | 1.5 s | 1.5 s |
| coordinator's empty disk | 4 | 3.1 s | 1.8 s | 2.7 s | 2.7 s |
| coordinator's full disk | 4 | 3.2 s | 1.3 s | 2.3 s | 2.3 s |
| coordinator's old disk | 4 | 3.0 s | 1.0 s | 3.5 s | 3.5 s |
| corrupt disk | 4 | 3.7 s | 3.8 s | 16.5 s | 16.8 s |
| cut off a machine | 4 | 3.5 s | 3.1 s | 4.1 s | 4.1 s |
| cut off the leader | 4 | 2.4 s | 2.8 s | 5.6 s | 5.6 s |
| cut one link | 4 | 3.3 s | 3.2 s | 4.0 s | 4.0 s |
| cut the leader from the nodes | 4 | 3.1 s | 3.7 s | 5.5 s | 5.5 s |
| drain a machine | 4 | 2.1 s | 0.4 s | 0.5 s | 0.5 s |
| empty disk | 4 | 4.0 s | 4.0 s | 7.5 s | 7.6 s |
| failover with thousands of kept files | 4 | 36.5 s | 3.8 s | 6.7 s | 6.8 s |
| full disk | 4 | 2.2 s | 0.7 s | 2.2 s | 2.2 s |
| kill a machine | 4 | 1.2 s | 1.1 s | 1.7 s | 1.8 s |
| kill a node | 4 | 2.2 s | 0.4 s | 1.4 s | 1.4 s |
| kill a store member | 4 | 2.8 s | 1.1 s | 4.8 s | 4.9 s |
| kill everything | 4 | 2.2 s | 17.0 s | 24.1 s | 24.2 s |
| kill the leader | 4 | 3.8 s | 1.7 s | 2.7 s | 2.7 s |
| kill the leader's machine | 4 | 3.0 s | 2.4 s | 2.4 s | 2.4 s |
| kill two coordinators | 4 | 2.1 s | 4.7 s | 13.8 s | 14.0 s |
| long cut between the leader and the nodes | 4 | 11.7 s | 4.1 s | 4.2 s | 4.2 s |
| lose a fifth of the packets | 4 | 1.8 s | 0.8 s | 2.1 s | 2.1 s |
| lose a rack | 4 | 10.6 s | 7.5 s | 12.4 s | 12.5 s |
| no fault | 4 | 2.5 s | 0.3 s | 0.4 s | 0.4 s |
| old disk | 4 | 2.7 s | 3.7 s | 7.0 s | 7.2 s |
| one-way cut at a machine | 4 | 3.3 s | 3.9 s | 6.5 s | 6.5 s |
| one-way cut at the leader | 4 | 3.9 s | 5.2 s | 5.3 s | 5.3 s |
| pause a machine | 4 | 1.3 s | 1.2 s | 1.9 s | 1.9 s |
| pause a node | 4 | 4.0 s | 3.4 s | 3.9 s | 3.9 s |
| pause a store member | 4 | 2.0 s | 1.7 s | 2.8 s | 2.9 s |
| pause the leader | 4 | 1.4 s | 1.3 s | 2.8 s | 2.8 s |
| pause the leader's machine | 4 | 2.6 s | 1.3 s | 1.9 s | 1.9 s |
| reboot a machine | 4 | 3.8 s | 1.1 s | 6.5 s | 6.6 s |
| several at once | 4 | 3.0 s | 5.5 s | 12.0 s | 12.2 s |
| split the cluster | 4 | 3.5 s | 4.0 s | 5.9 s | 5.9 s |
| the store's worst case | 4 | 6.7 s | 7.6 s | 38.0 s | 38.9 s |

## On separate machines

Thirteen virtual machines of one core each made a cluster: three coordinators with etcd, and ten nodes, with
`grace_s = 10`. A fourteenth, which was spared, ran the load over HTTPS and computed the references. In about
six minutes the cluster suffered all of this:

| Fault | Where |
|---|---|
| Power loss, which drops all that was not synced | A node for 2 s and one for 13 s, a coordinator twice, and all thirteen at once |
| Two-way partitions | Around each coordinator in turn, one of them with three nodes on its side |
| One-way partitions | From each coordinator, to each coordinator, and from three nodes to the other seven |
| Paused programs | A node for 4 s and one for 14 s; the leader, with its etcd, for 7 s |
| Full disks | Two nodes and the leader, and then all thirteen |
| Slow disks | 2 MiB/s, with 20 operations a second on every node and 50 on every coordinator |
| A bad network, for 35 s | 20 to 40 ms of delay, 3% loss, 2% reordering and 1% duplication, on every machine |
| Destroyed, and replaced with an empty disk | A node, during the bad network; a store member, during the wrong clocks. A second member then lost power, so the new one had to vote |
| Wrong clocks | Half of the machines 400 days ahead and half 400 days behind, then the reverse, then right again |
| Other arithmetic | One node came back with another OpenBLAS kernel |

It was done four times, on fresh machines and with fresh circuits.

| | At `2dccf08` | At `ea69ac2` | At `0dbd148` | At `1815ffa` |
|---|---|---|---|---|
| **Breaches, or crashes in the logs** | **0** | **0** | **0** | **0** |
| Calls recorded | 9,389 | 8,572 | 8,799 | 8,279 |
| Confirmed runs | 369 | 337 | 331 | 297 |
| ... cancelled on request | 56 | 61 | 54 | 42 |
| ... done, and equal to the reference in every bit | 313 | 276 | 277 | 255 |
| ... of those, time series | 51 | 43 | 54 | 47 |
| Checkpoints, all loaded whole and equal to the reference at their gate | 546 | 373 | 453 | 424 |
| Changes of layout within an attempt | 2,159 | 1,126 | 1,283 | 1,188 |
| Restarts | 8 | 10 | 11 | 10 |
| Changes of leader | 14 | 10 | 8 | 10 |
| Longest standstill of a run | 18 s | 15 s | 23 s | 36 s |

The jumps were whole days, so that they could be taken out of the record, which was then checked with a skew of
0.25 s. The runs were short, some seconds each, and their states a few MiB.

A standstill lasts until a run passes its furthest gate so far. The one of 23 s spans three power losses, of two
of the run's nodes and of the leader. The run had no checkpoint yet, so it began again twice. In the one of 36 s,
a run with no checkpoint lost a destroyed node, began again after the grace period, and redid its work over the
bad network.

In the second trial, the node with other arithmetic was in none of the 79 layouts that followed, and `status` warned:
`kept out, because their arithmetic gives other bits: ...`, with its name and the remedy. When it was the only
node left alive, a run paused, saying `the run is bound to arithmetic ...`, and ended with the reference's bits once
the others were back.
