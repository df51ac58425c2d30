# Threads in one gate

## The problem
A hot spot is too narrow to fill its machines with gates, so its time is that of one gate on all of a machine's cores.
In release 0.1, a dense gate at bond 1,024 was 4.1 times as fast on 8 threads as on one. A profile of the thread that owns
the gate showed what it did alone, as shares of the gate's CPU time:

| Chasing bulges, and the band's panels | Page faults | Weights, probe and eigenvalues | Eigenvectors |
|---|---|---|---|
| 5.4% | 2.8% | 0.7% | under 0.2% |

We had suspected the eigenvectors, and had not thought of page faults. Tasks that start together write neighbouring
tiles, so they all stop at the same fresh huge page.

## What we did
- **Bulges go down the band in a pipeline.** A sweep may do a level once the sweep before has done the next. Four sweeps
  make a task, which waits for the task before it (`await`). A step used to end before clearing the bulge that it had made. It now
  ends after, and touches only its own 32 rows, so sweeps can follow one level apart instead of two.
- **A panel's reflectors are combined first**, as 1 - v u†. The corrections that took a thousand passes over vectors for each panel are now small products.
- **The next panel is reduced while the rest of the matrix is updated**: two tasks, of which the second shares again.
- **Fresh matrices are touched in parallel**, a huge page to a task.
- **Tasks are cut to suit the idle cores** ([pool.md](pool.md)), and helpers stay alive and spin for 0.2 ms before they sleep.

## Results
Milliseconds on a quiet EPYC, two runs, with the same bits on any number of threads. *Path* is the gate's time on 8 threads if all that it shares
were spread evenly ([pool.md](pool.md)).

| Gate | 1 thread | 8 threads | Gain | CPU on 8 | Path |
|---|---|---|---|---|---|
| Dense, bond 1,024 | 5,001, 4,861 | 1,031, 1,111 | **4.9, 4.4** | 6,355, 6,651 | 877, 911 |
| The same in single precision | 2,414, 2,428 | 613, 595 | 3.9, 4.1 | 3,401, 3,375 | 496, 495 |
| Dense, 512 | 547, 507 | 265, 264 | 2.1, 1.9 | 621, 634 | 223, 219 |
| Dense, 256 | 69, 69 | 48, 47 | 1.5, 1.5 | 102, 92 | 32, 32 |
| U(1) blocks, 1,024 | 216, 221 | 77, 85 | 2.8, 2.6 | 304, 302 | 40, 40 |

**The target of 6 is missed.** Only about 1.5% of the CPU time is still serial at bond 1,024, but the same work takes 27 to 40% more CPU time on
8 threads, which alone limits the gain to about 6. We have not found out why: the host may pair virtual cores on one real core, or place them under different caches.

## What lost
These ran on 8 cores of a shared EPYC at a load of 25 to 45, where one thread's time varied by half. Only clear losses can be read from them.

| Attempt | Milliseconds on 1 and on 8 threads | |
|---|---|---|
| As chosen | Bond 256: 76, 34. Bond 512: 251, 157 | |
| Sharing the one-stage reduction, by fixed groups of panels for each column (commit 9d12893, with `-DGROUPS=8`) | 33, 42. 217, 139 | At bond 256 the CPU time doubled. Our reading: a task lasts microseconds, and its tiles are in another core's cache |
| Two stages from bond 250 instead of 550 | 49, 32. 357, 212 | No quicker on 8 threads, and more work |
| Threads from bond 96 instead of 192 | Bond 128: 4.0, 6.3 | Slower |

So below bond 550 the reduction still runs on one thread, which is about a quarter of the gate. Threads that each kept their own
tiles would cure that, but they would have to run at the same time, which the pool does not promise. On a busy node it
matters little, since other gates use the cores meanwhile.
