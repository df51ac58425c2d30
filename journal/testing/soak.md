# The soak is a profile of the campaign

## The problem
A study of an hour of faults, with scripts of its own, found what no test had: [unsteady machines](../surviving/unsteady-machines.md), [leftovers that pile up](../saving/few-leftovers.md) and [memory for each job](../surviving/kept-runs.md).
Those scripts repeated the campaign's cluster, faults, witness and checker, in 1,000 lines.

## The decision
`make soak` runs the campaign with the default grace period, and `tests/faults/soak.py` adds only what that lacked: links that flap, machines that keep crashing, a stream of small jobs, and samples of sizes.
The small jobs go through the real client. The study's own client waited 20 s on a silent leader, which made its slowest 1% four seconds slower.

## The first run
Seed 7301, each of the 15 kinds of fault once in ten minutes, on four cores of a very busy host. The checker found no breach. It took 13 minutes more.

| Small jobs | Count | Median | 99% | Worst |
|---|---|---|---|---|
| Under faults | 347 | 3.8 s | 7.5 s | 26 s |
| With none | 65 | 4.0 s | 5.3 s | 5.3 s |

The two slowest were on a machine as its link began to flap. A job on a silent node waits for the grace period, so it cannot end within 12 s. The figure at 99% thus depends on how many jobs a fault catches, and this load is lighter than the study's, with no bursts.

Threads and open files stayed level, and no run had more than five checkpoints on the disks. The largest coordinator went from 116 to 129 MiB, and the largest etcd from 48 to 73. Ten minutes cannot tell that from warming up.

## The two hours failed after one
Seed 7342 at 7029d11a, on four cores of a busy host, of which simulations and tests took 0.5 to 1.5. **It ended after 61 minutes and 78 faults,** with `waited 120 s for lost copies to be made again` of three runs.
No copy was missing: each of their files was on three disks. But the check first asks for each run's status, on a new connection that must shake hands within 0.6 s, and for these three the leader never did.
That is [the starved leader](../bugs/clients/a-starved-leader-answers-too-late.md), which had a quarter of a core. The checker's six other breaches are of four runs that the abort cut off. The other 460 results that it checked, and 821 checkpoints, were right.

| Minutes | The long run, gates/s | Cores: the nodes; other work | Small jobs, median | A list of runs |
|---|---|---|---|---|
| 0 to 5 | 2,890 | 1.55; 0.54 | 4.0 s | 0.14 s |
| 15 to 20 | 2,240 | 1.19; 1.14 | 6.1 s | 0.8 s |
| 30 to 35 | 3,240 | 1.34; 0.92 | 6.1 s | 0.8 s |
| 40 to 45 | 2,410 | 1.05; 1.36 | 11.9 s | 1.3 s |
| 50 to 55 | 1,920 | 0.92; 1.44 | 12.2 s | 1.7 s |
| 55 to 60 | 2,290 | 0.88; 1.53 | 21 s | 1.4 s |

The slow stretches are those in which the nodes got least CPU time. A fixed loop took 24 to 26 ms throughout, so the cores themselves kept their speed. With under one core for eight nodes, small jobs queued for a node: 1.3 s became 12.
Under faults their slowest 1% took **42 s, where the aim is 12,** and with no fault 33 s. The study's ten slow minutes may have had the same cause, but it did not record the CPU time.

| What grew | From, to | Why |
|---|---|---|
| The time for a list of runs | Above | It has up to 1,000 ended jobs, and the harness keeps asking. This is mended |
| The largest coordinator | 133, 156 MiB | 3,400 kept jobs are 11 MiB, and up to 3,000 decoded entries are cached |
| The largest etcd | 76, 120 MiB | Those jobs' keys, and its last commits. 120,000 jobs take 1 GiB. Not looked into further |
| The witness's CPU time | 0.13, 0.35 cores | It walks every run's folder. That is the harness's own load |
| Nodes' memory, threads, open files | Level | |
| Folders of one run's checkpoints | 4 to 7, with those that it needs | |

The same seed was begun twice more, only for figures. Both were stopped by hand and have no verdict, so **neither is a pass.**

| | Minutes | Small jobs under faults | Median | 99% | Worst |
|---|---|---|---|---|---|
| 753727b4, at first beside other work | 16 | 495 | 5.0 s | 13.7 s | 16 s |
| d0ad5c67, with the list mended and the cores to itself | 14 | 482 | 3.6 s | **15.5 s** | 17 s |

In the last, all 13 jobs over 12 s met one flapping link or one machine that lost power. A job on a silent node waits 12.5 s, as P39 forbids a rollback within the grace period.
Six of the 13 were submitted 4 or 5 s after the power failed, and ended with the others. What they waited for was not traced.
To meet the aim, a run that has cost less than the wait would have to restart at once, which weakens that promise. That was not built.

## The second try failed too
The same seed at 37afcbba, on four cores that were set apart for it. **It gave up after 61 minutes and 96 faults,** in the same wait for copies. Three of 2,725 small jobs found no leader that answered within their 300 s.
The other 2,722 had the reference's bits. The checker found no loss and no wrong bit in 667 results and 1,135 checkpoints. Of its 21 breaches, four are those time-outs, four are of two runs that the abort cut off, and 13 are standstills of 30 to 186 s in the last minutes.

Two failures at 61 minutes suggest a timer of an hour, so we looked for one. This time the host was a virtual machine that lost its cores to others, as `/proc/stat` shows.

| Minutes | Cores stolen, of four | Small jobs, median | A status, median |
|---|---|---|---|
| 18 to 50 | 0.1 or less | 3.8 to 6.2 s | 0.2 to 0.4 s |
| 51.5 to 52.5 | 1.6 to 2.3 | 19 to 35 s | 0.9 to 2.8 s |
| 52.5 to 55.5 | 0.2 or less | 5 to 7 s | 0.1 to 0.5 s |
| 56 to 64 | 2.3 to 3.6 | 60 to 380 s | Hardly any was answered |
| 65 to 66 | 0 | A backlog went, at 1.7 jobs a second | 0.3 s |

So the trouble began before the hour, came and went with the theft twice, and was gone after the hour under the same leader. The first try had met 78 faults by then. **It is no timer, but the margin is thin.**
That wait asks for the status of up to 1,000 runs, and hashes their files. From minute 35 on, the pause between two faults took up to 74 s with no theft, where the wait may take 120. Any loss of half the CPU then ends the soak.
The product's part is [the starved leader](../bugs/clients/a-starved-leader-answers-too-late.md), which stays open. A third try at fac6ac8a was stopped after 13 minutes, as the theft went on. It has no verdict.

| The most, by minutes | 0 to 11 | 11 to 22 | 22 to 33 | 33 to 44 | 44 to 55 | Why |
|---|---|---|---|---|---|---|
| A coordinator, MiB | 144 | 157 | 153 | 150 | 158 | Level once its caches are full. A kept job adds 3 kB |
| An etcd member, MiB | 75 | 96 | 100 | 112 | 119 | 3,300 kept jobs with their histories. It still grew, as in the first try, and was not taken apart |
| A node, MiB | 131 | 129 | 118 | 120 | 148 | No trend. The last is one peak, which we did not trace |
| A coordinator's threads; open files | 70; 94 | 83; 118 | 61; 110 | 72; 98 | 78; 119 | Level. Callers who waited during the theft took them to 164 and 414 |
| Folders of one run's checkpoints, with its own | 6 | 6 | 6 | 7 | 5 | Level |

In the end a worker's disk had 230 MB: 119 of kept circuits and results, 96 of deleted jobs in the trash, and 14 of checkpoints. Copies of the store's folders had 123 to 132 MiB at minute 18, and 134 to 154 at minute 48.

## Where the slowest small jobs wait
In the 50 minutes before the theft, 1,740 small jobs met a fault. Their median was 4.1 s, the slowest 1% took **13.4 s, where the aim is 12,** and the worst 38 s. Of the 26 over 12 s:

| Jobs | What they waited for | What was done |
|---|---|---|
| 11 | Two spells in the first five minutes, in which commits were 2 to 4 s apart. Later faults of the same kinds had none | Not traced. The host was not yet being watched |
| 10 | A silent node that had their sites. Some had been placed there in the 2.5 s before a silence counts, or in one second's return. The worst waited through four outages, probably still loading. One waited for its turn, as below | P39 forbids a restart within the grace period |
| 5 | A change of leader, which took them to 12 or 13 s | Nothing |

The logs also explain the jobs that were submitted after a power failure and ended with the others. **Jobs that waited for a silent node held their owner's share of the threads,** so that owner's next jobs queued behind them, here for 9 s.
A short run that waits so no longer counts against that share. In the simulator, with four workers that flap in turn, three long runs and 410 small jobs of one owner:

| | Median | 90% | 99% | Over 10 s |
|---|---|---|---|---|
| Before | 2.8 s | 10.3 s | 22 s | 54 |
| After | 1.7 s | 4.7 s | 9.3 s | 2 |

With jobs four times as long, which overload that cluster, 99% went from 48 s to 28. No soak has timed the change, and by the table above it would not meet the aim alone.
Not beginning on a node that has been quiet for a second would spare some more jobs. But a node behind a slow link is always that late, so it was not built.

## The third try lasted its two hours
Seed 0 at 71eedc1b, on six cores that were set apart but for a few short commands. It met 207 faults and controls, no wait timed out, and no process crashed unasked.
**It has no verdict yet.** The checker computes every reference on one core, and had not ended after 22 minutes. So this is no pass, and it says nothing of later commits.

| Small jobs | Count | Median | 99% | Worst |
|---|---|---|---|---|
| Under faults | 4,138 | 3.2 s | 14.1 s | 50 s |
| With none | 904 | 3.5 s | 9.5 s | 24 s |

| The most, in each fifth | | | | | |
|---|---|---|---|---|---|
| A coordinator, MiB | 161 | 161 | 168 | 180 | 190 |
| An etcd member, MiB | 90 | 118 | 150 | 158 | 201 |
| A node, MiB | 119 | 123 | 132 | 130 | 135 |
| Checkpoints of one run on the disks | 7 | 7 | 8 | 8 | 8 |

Threads and open files stayed level. Over 8,000 jobs were submitted by the end. We have not looked at whether those explain all of the growth.
