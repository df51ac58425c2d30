# A seeded simulator, to find the faults that we would not think of

## The problem
The handling of faults was written before any of it had run. On real processes one fault takes seconds, and the
order of events cannot be repeated. The bugs that matter need two or three faults at the wrong moments.

## What it is
`tests/simulation/` runs the real `Node`, `Coordinator`, `Link`, `Disk`, scheduler, balancer, kernel and readout on
tensors of bond 2 to 4. Time, network, file system and store are virtual, and all chance comes from one seed.

    make simulate FIRST=0 SEEDS=100000             a range of seeds, on every core
    .venv/bin/python -m tests.simulation 4711      one seed, told step by step

A seed draws a cluster, one to five researchers, and a few kinds of fault out of 35. It lets them loose for 8 to 30
virtual seconds, and heals them. Then every confirmed run must give the reference's points, bit for bit; every
saved file must have its copies again; and all that is dead must be gone from the disks. Four seeds in five replace
the balancer by random layouts, up to ten a second. One in 500 has 96 nodes, and one in 25,000 has 1,000.

## Choices
- **The observer believes no counter.** After each step it looks at what a node holds and sends, and compares every
  site with the reference's at that clock. At each commit it reads the named files, and asks the virtual disks if they
  would survive a power cut. A loss is excused only if it saw a fault destroy each copy.
- **"It finished with the right answer" is too weak.** The health check restarts a stalled run, so a dropped site or a
  deaf node ends in the right answer all the same. Hence the census of sites, and *gentle* seeds (15%), whose faults
  give no reason to roll back, and in which a rollback is a breach.
- **Some faults never heal** (`handicaps.py`, after TigerBeetle's liveness mode). Healing everything hid every bug
  in which the system waits for a machine that it could do without. 3,000 seeds had just passed; with one
  machine crippled for good in about one seed in eight, 13 of the next 800 failed.
- **Limits shrink.** Shards of 300 bytes, four wants an order and one run a commit take a tiny run down the paths
  of a huge one.
- **Disk tasks overtake each other without threads.** Between two calls of one task, another task of that machine may
  run from start to end. That is fewer orders than threads would give, and costs nothing.
- **Ticks are coarse** (0.1 to 0.3 s, against 4 to 50 ms), since they are most of the work. In half of the seeds the
  leader also thinks at once after some of its news.

## Small limits
Work is split into pages, windows and batches of hundreds of sites or files, and a simulated chain has a dozen sites. So the
code for a second page had never run here. The seeds from 10¹⁸ on draw all such limits from one table, `limits.py`.

- **A new range of seeds**, so that the old ones keep their stories. It mixes every kind of run, and adds runs with much to read.
- **A limit is named without its module**, and is set wherever that name is bound. Patching one module would miss those that import it.
- **The census needs no knowledge of the code.** A limit counts as reached if some seed sends or commits other bytes with it than
  without it. Spies on private methods were the alternative, and would have to follow every rewrite.
- **One site at a time is too few.** With `SITES_AT_ONCE` at 1, 11 of the first 160 seeds were stuck. A gate that needs a task of its own
  starts when both of its sites come out of the native loop together, and one at a time they only go back in. All 11 pass when the loop alone
  gives out two. The real limit is 1,024, where a pair that is split comes out whole the next time, so the table begins at 2. A test of its own
  runs 30 seeds with 1 everywhere but in the loop.

Of the first 3,060 such seeds one failed, for [a real bug](bugs-found.md#a-hung-disk-that-moves-kept-hidden). The rarest limit is that on
repairs at once, which makes a difference in 3 of the 173 seeds that draw it among the first 300.

## Full nodes
In the seeds from 7·10¹⁸ on, runs really fill the nodes (`harm/full_nodes.py`). A node refuses a task, or in a quarter of the seeds is killed, once its runs hold more than it has.
All nodes together hold 6 to 12 copies of the largest state, and half a copy each beside; a run with entropies needs 5.4. So every run fits, often only on most of the nodes, and none may be failed.
Three faults are added: other programs take memory, brief shortages, and a run that fits nowhere, which must be failed. No machine is crippled for good, as a run may need its memory.

The first 200 found [a run that waited for ever](../bugs/shortages/a-healed-machine-was-never-tried.md), and [runs failed for brief shortages](../bugs/shortages/two-brief-shortages-failed-a-run.md).

## Can it fail?
`test_planted_bugs.py` changes the source of one function at a time, and requires that the *right* promise is found
broken. All are caught: 15 in release 0.1, and now 26. Three of the 15 at first took 40 to 155 s, which showed that the faults were
badly aimed: they seldom paused a leader inside a commit, or took down both holders of one file. Both are now
faults of their own. A pause that was not reported passed while the check allowed 10 s; it now allows 3.5 s.

## What it found
14 bugs, listed in [bugs-found.md](bugs-found.md). None gave a wrong answer, a torn checkpoint or a lost site: all
were runs that got stuck, needless rollbacks, a crash, a missing repair or a wrong status. I had expected the
opposite, with most bugs in migration.

| Code | Seeds | With 96 and 1,000 nodes | Failed |
|---|---|---|---|
| `9b5af99` and its next few commits, as first written | 4,000 | 8 and 0 | 40 |
| `9bbe178` | 100,002 | 200 and 4 | 14: 12 stuck, 2 pauses not reported |
| `1dc9f57`, with those mended | 20,000 fresh | 40 and 0 | 0 |
| `bdf1580` | 14,000 fresh | 28 and 1 | 0 |

The 100,002 seeds took 6.0 core-hours, on 32 quiet cores. They held over 700,000 faults, 1.8 million layouts, 384,000
checkpoints and 90,000 restarts, in 24 virtual days.

A typical seed then took 0.10 to 0.15 CPU-seconds, one of 96 nodes 3 to 25, and one of 1,000 nodes 60 to 250.

Three failures were the simulator's own: a researcher who waited for ever where the service gives up; two
operators who declared one machine gone and draining at once; and two slow-disk faults that multiplied, so that
one write outlasted the healing. To be sure of the last, 1,870 seeds were run with only those two faults and no cap
on their product. Five failed, each because a dead file had not yet left a slow disk, and all five passed
within 1,020 virtual seconds when given longer than the usual 600.

## Swapped stores, notice and wrong verdicts
20,020 new seeds were run for the design of saved data in 0.3: 15,920 at b4f55611, and 4,100 at 83bd9de3, after the last change to the protocol.

| Seeds from | What happens in them | Count | Failed |
|---|---|---|---|
| 9.1·10¹⁸ | Stores are swapped, and drained disks are wiped | 6,000 | 1 |
| 9·10¹⁸ | Backups are put back, and stores are swapped | 6,100 | 0 |
| 6·10¹⁸ | Machines are drained or given notice, and wiped | 4,840 | 0 |
| 5·10¹⁸ | Files are judged lost, and come back | 3,080 | 0 |

None gave an id twice. The one that failed, 9100000000000208001, wiped a file that its owner had deleted, so the check was wrong. So it was in both failures of an earlier try of about 1,000 seeds.
[The list of changes](fault-test-changes.md) has all three.

## What a seed costs, and what did not make it cheaper
Seeds 0 to 199 take 0.3 CPU-seconds on average, and those with small limits 0.5. So a million of the first kind should take about 85
core-hours. We wanted a fraction of that, with the same stories and checks, and did not get it.

I had expected a few hot spots. But a seed is some 3,000 steps of 100 µs, and in a sampled profile no function has 4% of the time. The
coordinators have 32%, the nodes 21%, their tasks and disks 13%, and the observer 14%. So even free checks would save only a seventh.

| Tried | CPU time, against the usual |
|---|---|
| Compiling the protocol and the harness with Cython, but for two modules that failed to build | 0.29 to 0.39 s a seed against 0.26 to 0.36, in six alternating pairs |
| Debian's optimised build of Python 3.11 | 0.25 to 0.27 s, against 0.24 to 0.25 |
| Collecting garbage far less often | 15.1 s for 41 seeds, against 14.5; collecting takes 3% of a small seed |
| The C library's allocator, with huge pages | 12.6 s against 14.5, once and on another core, which is within this host's noise |

What is left is to take fewer steps, such as ticks in which nothing happens. That would change every story.

## What it does not show
- The shells are copies of those in `runtime/`, and the store is a model. TLS, etcd, HTTP and a store that loses
  writes are left to the tests on real processes.
- A seed repeats exactly on the same code, whatever Python's hash seed, and [whatever the processor](same-stories-on-any-processor.md).
  Another version of Python or NumPy can change the size of a shard, and so the story.
- Any change of the protocol changes every story. So an old seed proves little, and each bug has a scripted test.
