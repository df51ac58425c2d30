# Threads in one gate

*[thirty-two-threads.md](thirty-two-threads.md) continues this, and shares the reduction below bond 550.*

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
8 threads, which alone limits the gain to about 6. Much of that is [the machine's own ceiling](#a-second-look).

## What lost
These ran on 8 cores of a shared EPYC at a load of 25 to 45, where one thread's time varied by half. Only clear losses can be read from them.

| Attempt | Milliseconds on 1 and on 8 threads | |
|---|---|---|
| As chosen | Bond 256: 76, 34. Bond 512: 251, 157 | |
| Sharing the one-stage reduction, by fixed groups of panels for each column (commit 9d12893, with `-DGROUPS=8`) | 33, 42. 217, 139 | At bond 256 the CPU time doubled. Our reading: a task lasts microseconds, and its tiles are in another core's cache |
| Two stages from bond 250 instead of 550 | 49, 32. 357, 212 | No quicker on 8 threads, and more work |
| Threads from bond 96 instead of 192 | Bond 128: 4.0, 6.3 | Slower |

So below bond 550 the reduction still runs on one thread, which is about a quarter of the gate. Threads that each keep their own
tiles help, as tried below. On a busy node it matters little, since other gates use the cores meanwhile.

## A second look
**The ceiling.** Eight gates on one thread each share nothing but the machine. On three 8-core virtual machines (Zen 5), a dense
gate at bond 1,024 in double precision took 2.1 to 2.3 s alone, 3.1 to 3.6 s as one of eight, and 0.50 to 0.69 s on 8 threads.
So those eight cores do the work of **5.1 to 5.7**, and no way of sharing reaches 6 there. A gate at bond 128, which hardly
leaves a core's own cache, also slowed on our shared host: 2.1 ms alone, and 2.4 to 3.2 as one of eight. That points to
hyperthreads rather than memory, but a guest cannot see how its cores are placed, so it remains a reading.

All that follows ran on 8 cores of that shared Zen 5, at a load of 10 to 170, where the same gate on one thread took from 3.1 to 5.7 s.
**We have no figure for these changes from a quiet machine**, and claim no new gain of 8 threads over one.

**Where the time went**, in ms, for that gate before the changes, from clocks between its stages. One gate on one thread, and the quickest of three runs on 8:

| Stage | 1 thread | 8 threads | CPU on 8 |
|---|---|---|---|
| Three large products | 1,362 | 209 | 1,532 |
| To a band: products with the matrix | 509 | 201 | 1,037 |
| To a band: small products between those | 38 | **88** | 111 |
| Chasing bulges | 92 | 48 | 234 |
| Eigenvalues and eigenvectors, with their page faults | 19 | **52** | 57 |
| Transforming back | 984 | 215 | 1,252 |
| Weight, probe and copies | 85 | 36 | 106 |

Large products and the way back cost little more CPU on 8 threads, so repacking panels is not the cause. The band's work doubles. Our reading is that
its 32 MiB move from one core's cache to another's twice for each panel. And its small products were *slower* when shared.
The gates of a real hot spot are different again. `jump` alternates bonds of 1,024, 512, 1,024, which take the low-rank route, with 512, 1,024, 512,
which are reduced in one stage. In the first, Cholesky's method ran on one thread, for 107 ms of about 370.

**Kept**, for no more lines of C:
- Each slab of the band also finds its part of the overlaps, and the reflectors are mixed afterwards, in one product. The small
  products fell from 68-119 ms to 18-32. The way back now combines its reflectors by the same function.
- Cholesky's method prepares the rows of its 32 likeliest pivots in one shared product, and takes pivots among them while one is
  within a factor of 4 of the best. In `jump` it used 28 to 32 of each 32. On 500 gates of `jump` the bonds' sum was the same as before, and the discarded weight agreed to 11 digits.

Medians in ms, with the least in brackets, of builds that took turns in one process. The third and fourth columns each add to the one before.

| Gate, threads | Before | **Kept** | Helpers that keep their panels (4fba0f7) | Vectors in a pipeline (e4e5932) |
|---|---|---|---|---|
| Dense 1,024, on 8 | 930 (740) | 771 (541) | | |
| The same in single precision | 471 (286) | 418 (227) | | |
| `jump`'s low-rank gate, on 8 | 928 (315) | 440 (203) | 530 (359) | 327 (178) |
| `jump`'s other gate, on 8 | 471 (158) | 544 (207) | 285 (157) | 207 (134) |
| Dense 512, on 8 | 157 (101) | 198 (103) | 119 (75) | 169 (82) |
| Dense 256, on 8 | 48 (23) | 38 (21) | 48 (25) | 43 (32) |
| U(1) 1,024, on 8 | 107 (49) | 148 (75) | 109 (49) | 83 (50) |
| `jump`'s low-rank gate, on 1 | 1,877 (1,558) | 1,617 (1,152) | | |
| Dense 1,024, eight at once, 24 gates each | 4,054 | 4,025 | | |

In the fourth to seventh rows the first two builds differ only in one small product of the way back, so their gap mostly shows the noise. On one thread those gates were level.

**Not kept:**

| Attempt | Result |
|---|---|
| Helpers stay for a whole reduction in one stage, each with its own panels, and the owner does any that nobody has taken. So none has to be there, and bits do not depend on them | **It works**: at bond 512 that stage fell from 86 ms to 36-53, and it is the largest serial part of a hot spot's gates. It costs 42 lines, and [the C is over its limit](../gate/native-size.md). This is the first thing to bring back |
| Batches of vectors as tasks in a pipeline | That stage of `jump`'s other gate took 32 ms for 58, in one run each. 23 lines |
| With those helpers, one stage at bond 1,024 too, which would delete `band.c` | 944 ms on 8 threads against 1,369. But eight gates at once took 7.0 and 7.2 s against 5.0 and 5.8 |
| Helpers spin for 5 ms instead of 0.2 | No difference that we could see |

Gates by blocks gained nothing. Their time is that of the two or three largest blocks, each reduced on one thread.
