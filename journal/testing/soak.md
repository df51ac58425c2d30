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
