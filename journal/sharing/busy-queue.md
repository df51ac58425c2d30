# A busy queue: the leader was kept from deciding by those who waited for it

## The problem
The scheduler did well in its model. `benchmarks/busy_queue.py` gives the real system the same kind of day: 40 researchers, of whom the first
submits about 30% of the runs; Pareto sizes; one large run; three coordinators with etcd; a node and the leader killed at the peak. Every
answer is compared with the reference. The goals, outside the faults: 95% of small runs start within 3 s when their owner is under their
share, and the cores are 80% busy while work waits. A wait is counted from the call of `submit`, so it includes uploading and compiling.

The first try, on 6 nodes and with circuits about a quarter as heavy as now, started only 72% within 3 s, and runs waited beside idle cores.
Confirming a submission took 3.9 s at the median.

## What it was
Not the scheduler, which we never changed. The leader's process used 92% of a core with its main thread mostly waiting for its own lock.

1. **Waiting was polling.** A submission looked every 4 ms whether it was confirmed, and a client asked for its status up to 50 times a second,
   each under the coordinator's lock. The slower the leader, the more were waiting, and the slower the leader. Now a commit wakes those who wait
   for that run (`service/phases.py`), `wait_s` makes a status call last until the run ends, and a token is checked with no lock or thread.
2. **One command for each commit**, in turn with the runs' own commits, at up to 50 ms a tick. Now all that wait go into one.
3. **The balancer thought about runs with one node**, 25 times a second each.

   After these three the process used 23% of a core at the same rate of arrivals, and its profile showed the next:
4. **Files are found by content, and nearly all runs share one request**: Z on every qubit. Each look-up sorted the names of every run's copy,
   a third of the time spent leading. The index is now by content, then machine.
5. **A new leader imported Qiskit with its backlog waiting**, for 2.5 s on a busy host. Every coordinator of several now does that at its start.
   The median time to confirm during the faults fell from 4.5 s to 2.0 s (one trace, host busy).

The polling design is in 42077dd.

## What we did not do
Serving the API from a process of its own would take its work off the leader's interpreter, but every status would then cross a pipe.
With the waiters asleep, the API's threads were about a third of the leader's samples, so we kept one process.

## Figures
`busy_queue.py --nodes 8`, twice, on fresh seeds and a 32-core host that others kept at a load average of 57 to 113:

| | Seed 240454 | Seed 854983 |
|---|---|---|
| Runs done, all equal to the reference; cancelled on purpose | 485; 16 | 484; 17 |
| Runs an hour | 12,400 | 14,200 |
| Wait of all runs: median, 99th percentile | 4.9 s, 76 s | 0.62 s, 55 s |
| Wait of small runs under their share: median, 99th percentile | 0.42 s, 0.86 s | 0.42 s, 0.59 s |
| Of those, started within 3 s | 134 of 134 | 144 of 144 |
| Nodes inside gates while work waits (wall time, which a busy host inflates) | 92% | 92% |
| CPU time in the gates of finished runs, over the whole trace with its faults and its tail | 70% | 82% |
| The heaviest submitter: runs, share of gate time, median wait | 147, 31%, 60 s | 148, 18%, 30 s |
| The large run's share of gate time | 13% | 15% |

The long waits are the heaviest submitters' own. The benchmark has not been run on a quiet host, or on more than 8 nodes.

With nothing else in the queue, a two-qubit job takes 0.11 s from submission to result, and the leader finishes 30 of them a second.
