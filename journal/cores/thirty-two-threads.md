# One gate on 32 threads

## The problem
At large bonds a machine has fewer gates than cores, so a job takes as long as its gates do when they are shared.
[Earlier work](threads-in-a-gate.md) had only 8 crowded cores to look at. On 32, a dense gate at bond 1,024 gained 7.7 times, one at 512 gained 1.9,
and whole jobs of middling size kept 44 to 66% of the cores busy.

To see why, a build for the purpose noted when each thread entered and left each task. Every instant was then divided among the tasks under way.
That gives each kind of task its share of the wall time, and the mean number of cores that computed meanwhile.

## The ceiling
The quiet host was a virtual machine with 32 cores of a Zen 3, which has only AVX2. There, 32 gates at bond 1,024 that share nothing took 7.9 s of CPU time each,
and one alone took 4.4 s. Together they did **the work of 16.0 cores**, and eight at bond 256 did that of 4.6. Our reading is that these cores are hyperthreads.
No way of sharing gains 20 times on such a host. `python -m benchmarks.gate --apart` measures this ceiling.

## First round
Milliseconds on that host, as medians of builds that took turns in one process. Each column adds to the one before. Differences of under a tenth are noise.

| Gate, threads | One thread | Before | Pool | Passes | Pages | Team |
|---|---|---|---|---|---|---|
| Dense 1,024, on 32 | 4,655 | 607 | 519 | 522 | 521 | 502 |
| The same in single precision | | 450 | 334 | 316 | 316 | 306 |
| Dense 512, 800 and 1,024, on 32 | | 448 | 354 | 335 | 347 | 239 |
| Dense 512, on 32 | 474 | 255 | 241 | 269 | 224 | 144 |
| Dense 512, on 8 | 474 | 264 | 247 | 255 | 235 | 123 |
| Dense 256, on 8 | 65 | 47 | 45 | 45 | 48 | 39 |
| U(1) 2,048, on 32 | | 321 | 281 | 261 | 248 | 167 |
| Two charges 8,192, on 32 | | 765 | 667 | 621 | 701 | 587 |

- **Pool** (`kernel/pool.c`). Every task took one mutex twice, and a thread that lost it slept in the system. A sleeping helper was handed a task, for which the gate then waited.
  Now helpers count tasks off with one atomic addition. Only one that spins is handed a task, and sleepers wake each other.
  Time spent spinning, also for the lock, is measured and taken off the gate's CPU time.
- **Passes** (`kernel/passes.c`). Weights, the probe, sorting, conversions and the moves of a gate that goes in place are shared by rows or by columns, whichever splits no sum. No bit changed.
- **Pages.** Each fresh huge page is touched by a task of its own. It shows only in the gates whose scratch is mapped anew for a quarter of a second's work.
- **Team.** Below 1,100 rows the reduction had one thread. Now its panels go in 4 or 8 groups, and threads stay together for 64 columns, each with its own groups.
  The groups depend on the rows alone, so they changed the bits once, and threads change none.

After these changes, a dense gate at 4,096 took 15.8 s on 32 threads and kept 28.1 of them at work. One with two charges at 32,768 took 21.6 s, and kept 28.4. Neither was timed on one thread.
Whole jobs of middling size kept 74 to 85% of the cores busy, in one run each. Their earlier figures are from a faster host, so not all of that is a gain.

## Second round
The notes of the first round showed what was left:

| Seen | Change | Commit |
|---|---|---|
| Chasing bulges took 10 to 12% of the time with 4 to 6 cores at work, while all the others spun in its pipeline | An offer says how many cores it can use | 9234bd2e |
| The merge was 2 tasks at bond 256, and 21% of the time. Half of a Gram matrix's tasks were empty | Both are cut to suit the free cores | d79d0c3e |
| The reweighting ran alone after the gate, for 2 to 5% | It runs beside the merge | 877e891c |
| The band's next panel took 8% on 2 cores, and its slabs had work for 16 | All cores update that panel, and slabs are halved | 71bad2ad |
| The system took 4 to 8% of whole jobs' CPU time, mostly to clear pages | Freed scratch and tensors from 8 MiB on serve the next (`kernel/pages.c`) | 4539a270 |
| Components of all sizes had the same right to free cores | The largest goes first | baba8f7a |

Local milliseconds, on 6 cores of a busy Zen 5. Each column adds to the one before, and differences of under a twentieth are noise. *Copies* shares those from 65,536 entries on.

| Gate | Before | Fewer cores | Finer | Beside | Band | Spares | Copies | Largest first |
|---|---|---|---|---|---|---|---|---|
| Dense 256 | 23.8 | 23.7 | 21.8 | 22.1 | 23.0 | 21.9 | 19.8 | 19.3 |
| Dense 1,024 | 696 | 683 | 658 | 645 | 627 | 625 | 687 | 648 |
| U(1) 2,048 | 207 | 203 | 200 | 191 | 196 | 204 | 180 | 187 |

Spares cannot show there, as none is kept when a gate runs alone. On one thread, both rounds together take 0.97 to 0.99 of the time at bonds 256 to 1,024, and 0.99 to 1.02 at 4 to 64.
A local Hubbard job at 4,096, whose gates fill those 6 cores anyway, took 54 s before these changes and 53 s after, of which 23 and 19 s of CPU time were the system's (one run each).
**These changes have no figures from 32 quiet cores.**

## What lost
| Attempt | Result |
|---|---|
| Prefetching the team's vectors from the other cores | 115 ms for 111 at bond 512 on 4 local threads, and 93 for 92 on 6 |
| Two sweeps in a task of the chase, for a shorter pipeline (`SWEEPS`) | 1,555 ms for 1,429 at bond 1,024, on an overloaded host |
| Two stages from 700 rows (`TWO_STAGES_FROM`) | 322 ms for 159 at bond 512 on 32 threads, on that host, and a third more CPU time |

That host withheld a third of the cores' time. A gate at bond 1,024 then took 3.1 s on 32 threads, and 1.6 s once its pipelines took fewer cores.
Every step waits for its last task, so a core that is taken away holds up all.

## What is left
- **The team gains about 4 times on 8 threads,** and is 40% of a gate at bond 512. Each column ends with one thread adding up the others' sums, and no more than 8 can join.
- **A wide pair** spends a tenth of its time on one thread, in Gram-Schmidt within each batch of 32 vectors.
- **Memory** is as in [memory.md](../gate/memory.md). At their target bonds, gates claim 6.07 sites if dense, 6.06 with Z2, 5.2 with U(1) and 4.5 with two charges.
  The matrices and reductions alone are 4, so 4 in all needs each component to be reduced twice. Writing the smallest components first could bring U(1) near 4.3,
  but leaves the first turns little to share. That was argued, and not built.
