# Groups: headers travel, and blocks stay

Groups have replaced [lending](lending.md), whose last commit is 2092df1c. That commit also has this file as it was before the work began: a design, with a message for each step.
This entry is about the nodes. `protocol/groups.py` has their messages, and `protocol/node/group.py` the words.

## The problem

A narrow chain has 16 to 45 large gates in a layer, so the chain of gates sets its time. Lending spreads a gate, but every part crosses the owner's link twice, and the owner checks and copies all that comes back.
For the largest gates of five quenches at bonds of 660 to 3,900, that handling takes one core 0.1 to 1.4 times as long as the slowest steps do, before any byte is sent. With U(1) or two charges it is 0.9 to 1.4.

A prototype, which is not in this repository, let machines fetch blocks from each other. It had the reference's bits, and no TLS. These are its seconds of gates on a busy host, with links scaled to stand for 2 and 10 Gbit/s.

| Job, machines | Whole gates | Lending | Groups |
|---|---|---|---|
| Two charges at 2,048, 18 | 64, 55 | 61, 39 | 41, 38 |
| U(1) at 2,048, 10 | 117, 98 | 121, 53 | 57, 44 |
| Dense at 512, 12, in slices | 35, 31 | 93, 35 | 49, 27 |

## What was built otherwise than designed

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Who copies blocks out of a bundle? | The stream's thread, a megabyte at a time, from strided views | A task on the holder | A holder then needs no thread and no memory to answer. So a fetch never waits behind a gate, and no promise of memory waits for another |
| How many links to a peer? | Four lanes: sites, parts, blocks, gathers | Two | An order must not wait behind a reading's site of 1.5 GiB, nor a gate's blocks behind a checkpoint's. On 18 machines, small payloads of groups took 0.02 s, and at most 0.6 s |
| Is a peer cut off, whose cargo is not acknowledged? | The lane of parts says, on which the sender knocks | The cargo's own link | A small cargo may wait behind more urgent ones for other peers. That took up to 37 s, and would have ended the attempt |
| What keeps a leaver? | Its bundles and parts, and the count of `Compute` and `Gather` | The count of all payloads | Others may still fetch from it after they have reported. Sums over lanes could then agree by chance, with a site on its way |
| When is a gather over, for the holder? | When it has served the fetch | A message from the gatherer | The cargo keeps the entries for as long as they are needed |
| How does an owner know its members? | They tell it, ten times a second while they work | The leader's orders | That also says that a member has loaded the program, and how far its parts are |
| Who gathers a site? | One node of its group, by a fixed sharing out of the range | The holder of most of it, or the owner | The same node then reads it, saves it and loads it again. See below |
| Where does a header wait for its partner? | In the native loop, with a tensor that stands in | Beside the loop | The loop already tells when a small partner has come as far |
| What does a gate do that fits nowhere? | It waits while anything could free memory, and is then dealt all the same | Failing at once | The books are estimates. The node's budget measures, and its refusal is what the rules for memory know |

## What each change gained

These are from one host of 32 threads on 16 cores, unless they name the 18 machines. The cases are:

    H  BONDCHAIN_LINK=1,0.2 python -m benchmarks.large_bonds hubbard --qubits 52 --bond 4096 --layers 12 -- --nodes 32 --threads 1
    U  python -m benchmarks.lending hot_region --bond 4096 --layers 10 --nodes 16 --threads 2 --link 2,0.2

| Seconds from the file to the answer | H | U |
|---|---|---|
| Release 0.3, in turn with the last row | 59.9, 46.5, 47.9 | 51.5, 47.8, 46.9 |
| The first groups, with slices and streaming: one run, traced | 35.2 | 35.8 |
| With shares by bytes, urgencies, better dealing and no late moves: one run | 29.1 | 31.9 |
| At the end | 30.4, 31.8, 28.4 | 34.5, 35.6, 31.8 |

The host was robbed of 343 core-seconds in the first runs of 0.3, and of 81 in the second runs with groups. The trace costs H about 3 s. U's circuit on one node of 32 threads took 17.2 s, once.
The last reading is 5 s of H's gain, and 3 s of U's. It has become local since 0.3, which is no merit of groups: the gates alone are 1.46 and 1.33 times as fast.

- **The last reading, shared out among the group.** At first each owner gathered all of its range. With the range cut evenly by count, a short Hubbard chain on six nodes read in 0.5 s, and not 1.5.
  That did nothing for U, whose ten large sites among 120 fell to two nodes: 3.8 s. Cut by bytes, it takes 1.6 s.
- **Members load what they saved,** and send only headers. Otherwise a restart would send all of a range through its owner's link, twice. On 96 machines, loading took 10 s. The other way was not timed there.
- **Blocks go by the work that waits for them.** A holder first served the reader with the costliest part, to its end, so the other reader's first wave came last. On the 18 machines, members waited 3 to 10 s for that.
  Each excerpt then had its own urgency. [Now all of a layer go side by side](../gate/replayed-layers.md).
- **Measured speeds count, the more the longer a gate is.** Lending had taken speeds within a factor of 1.7 for equal, since short parts are timed badly. On the 18 machines, equal members differed by 1.2 to 1.4,
  and each gate waited 2 to 14 s for the slower. This was not timed by itself either.

## The figures

After the changes of [replayed-layers.md](../gate/replayed-layers.md), at 601046d8, both jobs were timed again on a quiet host, alternately. Their bits were those of 0.3.

| Seconds | Release 0.3 | With groups | Gain of the median | Before those changes |
|---|---|---|---|---|
| H | 46.2, 46.2, 47.6 | 28.9, 29.9, 29.3 | 1.58 | 1.58 |
| U | 47.4, 46.2, 47.4 | 35.5, 35.0, 31.1 | 1.35 | 1.39 |

U's quickest run had its cuts at 58 and 60, and the slowest at 57, 59 and 61. One traced gate on seven nodes took 0.7 s until its rows had crossed, 0.6 s to be reduced, and 0.45 s to be written.

Three more jobs were timed at 7f45886e. The host was robbed of 617 core-seconds in the first round with groups, and of 148 in the second of 0.3. A run with > was stopped there.

| Seconds | Release 0.3 | Now | |
|---|---|---|---|
| [Z2](../gate/spread-gates.md#what-each-step-gains) | 87.0 (85.4 to 87.2), in an earlier benchmark | >76, 59.8, 61.9 | 1.4 times as fast, but not timed alternately |
| `BONDCHAIN_LINK=6,0.2 python -m benchmarks.large_bonds strong --qubits 24 --bond 1024 --layers 4 -- --nodes 16 --threads 2` | >42, 40.9, >42 | 34.3, 31.0, 33.2 | At least 1.2 times as fast |
| `shapes/hotspot` on 32 nodes, which forms no groups | 17.2, 21.4, 15.5 | 22.4, 13.6, 14.7 | No slower, but too scattered to show 3% |

The dense job's gates took 324 to 360 s of CPU time, where 0.3's took 133, since each slice repeats the reduction and threads share their cores. Its chain of gates was 22 to 24 s, against 33.
At bond 2,048 a gate has up to eight times the work, so we expect about four minutes, and over five for 0.3. That is why neither ended in 150 s.

## What stands in the way

**H is bound by the host's cores.** Its nodes compute for two thirds of the time, and spend another sixth on TLS, copies and Python. They wait for blocks for 5%.

**U is bound by its chain of gates.** It has two or three large gates in a layer, for 14 nodes. A layer took 1.87 s, where one node of 32 threads takes 1.0:

| | Seconds |
|---|---|
| The owner takes the last report, plans and deals | 0.1 |
| Blocks cross. A slice needs all of the right site | 0.35 |
| Weighing, in which each slice repeats the reduction | 1.05 |
| Writing | 0.35 |

Twice the speed of 0.3 needs 1.25 s. That is less than the last two rows, so no change to the nodes' messages can reach it. With fewer slices, the job took 37 s and not 32.

**A byte costs 1.5 ns of CPU time** at its two ends together, and the Python around its messages as much again at these sizes. No single function has a tenth of that. At the target's sizes it is about 1% of the cores.

## What we guessed wrong

- **That a gate's progress is what its parts have done, over what was foreseen.** Parts that took longer than that showed no progress, and status called a busy run paused. The share now closes part of the gap with each step.
- **That gathers may give way as copies do,** down to 25 MB/s whenever a cargo waits. On 96 machines, the groups with a slow machine always had one waiting. So the very gathers that a checkpoint waited for took 35 to 48 s,
  where the median was 15. A gather now only comes after the blocks of the site's next gate, and takes the link whenever those do not move.
- **That a cargo which has begun to arrive is using the link.** If its sender dies, the reader waits until TCP gives up, which takes ten minutes, and all that time copies would give way to it. They now give way only to bytes that come.
- **That copies starved beside groups.** On the 18 machines a gather took 25 s, a write 5 and a copy 25 to 30. Those of 95 s were four shards of one writer, which all went to one machine.
- **That a fetch could be started from a provisional header,** at the cut. All parts of a gate end at about the same time, and only then have bundles, so it would save little more than the owner's 0.1 s. It was not built.

## What is not known

- **What groups gain with no symmetry at bond 2,048.** At e323e4e1 we ran `BONDCHAIN_LINK=3,0.2 python -m benchmarks.large_bonds strong --qubits 26 --bond 2048 --layers 4 -- --nodes 16 --threads 2` once, and stopped it after 150 s, which include writing the circuit.
  It had used 2,546 s of CPU time, or 17 of the 32 cores. Release 0.3 was not run beside it, and is known only to take over 150 s too. The aim is a gain of 1.5.
- **Shards of blocks** would spare a checkpoint its gather, which is a third of its bytes and of its time.
- **A part that is late is waited for.** Only the next gate's dealing knows that its node is slow.
