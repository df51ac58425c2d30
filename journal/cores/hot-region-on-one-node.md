# Where a hot region's time goes on one node

**The problem.** This job once took 42 s, with its cores 22% busy and a chain of gates of 5 s. We took that for a fault of the pool or of the scheduler, and wanted 20 s.

    python -m benchmarks.lending hot_region --bond 4096 --layers 10 --nodes 1 --threads 32 --only lend

**A quiet host does not show it, and a crowded one does.** These are medians and ranges of three runs in turn, on 32 virtual EPYC cores with AVX2. In the crowded runs, 32 busy loops ran beside the job.

| | Seconds | Busy | Chain, s | Last reading, s |
|---|---|---|---|---|
| Quiet, 0.3 | 17.2 (17.1-19.5) | 69% | 6.1 | 0.9 |
| Quiet, 79e8bf1c | 17.3 (16.6-18.6) | 71% | 6.2 | 0.3 |
| Crowded, 0.3 | 40.1 (37.5-46.5) | 27% | 5.5 | 2.1 |
| Crowded, 79e8bf1c | 37.9 (37.2-39.5) | 28% | 5.3 | 0.6 |

An earlier set of quiet runs, with tracing, gave 18.8 s (17.5-20.9) for 0.3 and 17.8 s (16.4-20.0) for 181ded81. All runs had the same digest.
So the 42 s most likely had half of its host, though we have no record of that. With half of the cores, 35 s would be fair. Nothing was changed for this job.

## The quiet 17.8 s

A build for the purpose (181ded81, reverted) sampled which task each thread was in, and divided every instant among them.

| | Seconds | Mean cores at work |
|---|---|---|
| Starting, the last reading and ending | 1.5 | |
| Matrix products | 12.1 | 28 |
| Chasing bulges | 1.0 | 15 |
| Reductions in one stage, by teams | 0.7 | 21 |
| All other tasks | 2.5 | 20 |

At least 16 threads computed for 14 of the gates' 16.3 s. The gates take 388 s of CPU time, so **the bound is their work, 12.1 s on 32 cores,** and not their chain.
The chain supposes that all that a gate shares is spread evenly over all cores, and that no other gate wants them. What is left to gain is under a quarter, and less if these cores are [hyperthreads](thirty-two-threads.md#the-ceiling).

## What misled us

In the crowded runs, `bondchain trace` called 53% of the cores' time "idle: own tasks", and only 5% "blocked". It sees when a worker waits for a CPU, but not when one of the pool's helpers does.
So a crowded host looks like a gate that cannot use its cores. That is not mended.
