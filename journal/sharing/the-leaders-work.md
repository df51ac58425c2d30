# The leader's work grows linearly, and is paced

## The problem
A stress test of 24e3b521 found the leader using 77% of a core at 96 machines. One pass over a pending checkpoint took 630 ms at 250 machines and 17 s at 1,000,
at every tick. Status waited for the tick. And the clock doubted every step of half a second, so slow ticks stretched a grace period of 12.5 s to 39 s.

## Options
1. **Visit only what has changed,** with a mark on each machine and run. Not built. A decision depends on reports, lists of files, the ledger, back-offs and the time,
   and one forgotten mark could commit a checkpoint that lacks a copy.
2. **Work everything out afresh, but in linear time, and less often.** Chosen. Reports and heartbeats are linear anyway.

So a tick still looks at every machine. Only two things about files are kept between ticks: who lists each file, and the places of a program that many machines have.
The simulator compares both with a fresh computation (`tests/simulation/promises/indexes.py`).

## What each change gains
These are single measurements on four cores of a shared host. Lines are counted by `tests/simulation/test_scale.py`.

| Change | Before | After |
|---|---|---|
| An index of who lists a file, and a search for a partner that stops early. One pass at 96, 250 and 1,000 machines | 97 ms, 630 ms, 17 s | 2, 7, 32 ms |
| A manifest knows its folders, so a retired checkpoint costs no machine a look at all shards. Lines for each machine in the longest tick, at 100 and 1,000 | 1,783 and 5,625 | 1,675 and 1,762 |
| Together: 400 reports a second and not 2,000, read in batches; ticks take an eighth of the time and not half; cheaper guards and back-offs. At 96 starved machines | 46% | 30% |

Finding the shards that each node loads, judging slowness and finding machines that share a disk were quadratic too. They were not timed by themselves.

`python -m benchmarks.cluster.scale machines`, on 32 quiet cores, three times in turn with 24e3b521, at 0413ac1e:

| | 24e3b521 | 0413ac1e | The aim |
|---|---|---|---|
| The leader's core, 96 machines | 79, 77, 75% | 36, 35, 35% | 30% |
| The same, 250 | 99, 100, 99% | 59, 56, 58% | 60% |
| Slowest 1% of statuses, 250 | 1,026, 955, 646 ms | 149, 119, 74 ms | 100 ms |
| From the last copy to the commit, 250 | 0.6 to 1.2 s | 0.4 to 0.9 s | 3 s |

Two aims were missed, so two changes followed, which have **not** been timed on a quiet host. While no command has come for 5 s, ticks take a twentieth of the time.
And the interpreter changes threads after 1 ms, since a call needs it many times and would wait 5 ms for a tick each time.
With 96 starved nodes on one core of a busy host, one run before and one after both gave 30%, so no gain has been shown yet.

## A second profile
`scale machines --machines 96 --head-cores 1 --seconds 25`, locally, with the nodes starved on three cores of a busy host. The table has the CPU time of the leader's threads
in the last 10 s that were timed, as a share of its core. Each column is one run.

| Work | Before | After | What changed |
|---|---|---|---|
| Reading 355 reports a second | 8.7% | 6.3% | They pile up for 50 ms, and not 20 |
| Four ticks a second | 8.4% | 6.5% | |
| Of that, the forecast of how many threads would help | 1.4% | 0.3% | On more than 25 nodes it is made less often, down to once a second |
| Of that, the choice of lenders, which this run does not need | 0.0% | 0.0% | |
| The API's threads, for eight statuses a second | 4.7% | 4.2% | |
| The forecast of the bonds for the time left, within statuses and ticks | 0.2% | 0.2% | |
| 20 calls to etcd a second | 3.0% | 2.8% | |
| **All** | **28%** | **23%** | |

Work that did not change also fell by 5 to 10%, which is the host's drift. So the two changes gain about 3 of the 5 points: 2 from the reports and 1 from the forecast.
Over the whole 25 s, the script printed 27 and 28% before, and 21% after. This host gave under 30% even before, so **these runs do not show that the aim is met** on the quiet one.
The choice of lenders was not timed at this scale for a run that borrows.

Half as many reports would save about 3 points more. That was not tried, because the balancer and the naming of checkpoints would then go by older news, and starved nodes cannot show what that costs.

## Status during a tick
A snapshot that every tick publishes would cost a status for each job at each tick. One that is kept for a while would have to be dropped at each commit, and would use up
some of the 3.5 s of P34. Neither was built. Ours is made just before a long tick, for the jobs that were lately asked about, and ends with that tick, so it cannot be stale.
The first call about a job still waits for the lock.

At first, so did a call that came while the snapshots were being made, and it then waited out the whole tick. At 96 machines they take 3 ms, up to four times a second, so that could be one call in 100, and more at 250.
A call that waits for the lock now looks for a snapshot every 5 ms. In the runs above, the 99th percentile was 42 ms before (69 under a sampling profiler) and 36 ms after. With 200 calls that proves little, and 250 machines were not tried.

## The clock
A tick now says how long the coordinator computed and meant to listen. Only the rest of a step can be a leap.

## What is left
A plan names every participant and is sent to each, so its bytes are quadratic. They are encoded in C, and the count of lines does not see them.
The store's client takes a tenth of the leader's samples.

## A tick, as of release 0.4

The leader decides in rounds, called *ticks*, and a tick touches only the runs that are under way. A waiting run is a few
hundred bytes until it is granted nodes (`protocol/leader/queue.py`). The files of runs that wait or have ended are looked over a few
at a time (`protocol/cluster/scrubbing.py`), and file keepers report only what has changed. The other coordinators keep their copies of the
ledger nearly current (`runtime/store/cache.py`), so taking over reads little.

A tick's work is in proportion to the machines, and ticks and reports come less often as they cost more. Time-outs count the time of a slow tick, but not a time in which the leader was frozen.
During a long tick, the status of a job that is being watched comes from a *snapshot* made just before it (`service/snapshots.py`).
Uploads are compiled by another coordinator with the same compiler, or else by the leader. Those who have lately compiled least go first (`service/compiling/`).
