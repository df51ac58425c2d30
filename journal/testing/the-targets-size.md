# A run at the target's size

## The question, before any machine was borrowed

Hubbard on 120 qubits at bond 32,768 has a state of about 137 GiB, and sites of 1.5 GiB. No host of ours holds it. On one host we have run 120 qubits at 8,192, and 32 qubits at 32,768.
So three things can only be learnt on separate machines:

1. Does the whole job run on machines of 32 GiB, with default settings, through the loss of a machine, and does it agree with its exact answer?
2. What do its checkpoints and that loss cost?
3. Does the model of `benchmarks/target_model.py` hold beyond 32 cores?

The fewest machines are set by the disks, which need six times the state, and not by the memory. Four machines first rehearse the scripts at a small bond, and show the disks' free space and the cores' pace.

## The question for a second run

The first run gave the right answer, but disks filled while others had room, and the cuts moved in vain after the restart. Do the two fixes hold at this size, and are the bits the same with other layouts and another lost machine?

## The job

`python -m benchmarks.cluster.target two_charges FOLDER --seed 2701` has 62 layers and 3,571 gates. The middle bonds reach 32,768 in layer 32, and 30 layers follow. It reads 358 values, with default settings.
The chain has no repulsion, which is what gives it an exact answer, and the cap cuts very little, so every gate was in double precision.

**The model's jobs had been too long.** A quench of `quenches.py` ends only after a whole round of steps, and counted its layers from a later point than that at which the cap is reached.
Three of the five jobs therefore had 155, 55 and 31 layers at their bond, where the target has 50, 30 and 10. `target_jobs.py` now cuts them. That changes the jobs, and makes nothing faster:

| Modelled minutes at 10 Gbit/s | None | Z2 | U(1) | 32,768 | 65,536 |
|---|---|---|---|---|---|
| 96 × 8, the longer jobs | 29 | 39 | 104 | 34 | 146 |
| 96 × 8, the target's | 30 | 38 | 45 | 22 | 80 |
| 24 × 32, the longer jobs | 8 | 17 | 41 | 18 | 73 |
| 24 × 32, the target's | 8 | 17 | 17 | 11 | 35 |

## The runs

The machines were virtual, with 8 cores of an AMD EPYC with AVX-512, 32 GiB of memory and 23.5 GiB of free disk. Three more, of two cores, were the coordinators. Tracing was on.
Traffic went through tunnels that use the machines' cores. Nodes measured 0.2 to 2.2 Gbit/s, with a median of 0.6 to 1.3, and their paces differed by up to 1.6 times.
The rehearsal, at bond 8,192 on four machines of which one was destroyed, took 278 s and was off by 9.9e-6.

| | First run, at c9bffdb5 | Second, at 3127bd07 |
|---|---|---|
| Machines at the start | 48 | 47 |
| From the file to the answer | 2,602 s | **2,181 s** |
| Of that, the reading | 398 s | 327 s |
| Worst of the 358 values | 1.2e-6 | 1.2e-6 |
| The gates' CPU time | 62 hours | 63 hours |
| Their longest chain | 823 s | 840 s |
| Checkpoints saved | 11 | 15 |
| Checkpoints that failed for a full disk | at least 7 | 0 |
| Layouts | 25 | 9 |
| Least free space on a disk, looked at every 5 s | 0 | 3.8 GiB |
| Largest node, likewise | 25.2 GiB | 21.4 GiB |
| An owner was destroyed at | 1,070 s | 1,303 s |
| From then until as many gates were done again | about 285 s | about 85 s |

`verify` passed after both. The first run's state digest is 6846ffc77693b4d1170697be98d5d137. **The second's was not recorded:** the machines were given back before its result had been copied.
So equal bits are shown at this bond only by `benchmarks/cluster/large_sites.py`, on one host.

The second loss came 12 s after a checkpoint, which is nearly the best moment, and the first came 121 s after one. So the fixes account for only a part of that row.
The machines were held for 600 core-hours in all.

## What the first run found

**Disks filled while half of all the room was free.** [Copies now go by room](../saving/copies-by-room.md).

**After the restart, the run shrank from 35 machines to 17, and then grew to 37.** Nearly every site moved twice, which cost some 100 s.
Until a node has reported a site, the leader guesses its bond from its file, and takes it to be dense. Three sites were still on a link when all nodes had loaded, and between two real bonds they looked like hot spots.
`test_sites_that_no_node_has_yet_reported_are_not_taken_for_hot_spots` repeats that, with the same reason for the move. The balancer now plans nothing until it has seen every site.
We first suspected the measured pace of the cores, since status said that 16 s were left.

## Where the second run's time went

The gates' CPU time over 376 cores is 603 s, and their longest chain is 840 s. The job took 2.6 times that chain.

| Part | Seconds | Why |
|---|---|---|
| Growing to the cap | about 170 | While bonds are small, the balancer finds 20 machines faster than 47. The run then spreads out again, when a site takes 12 s to cross a link |
| 30 layers | about 1,600 | A layer has 45 large gates. On these links only 34 machines made it faster, and a site crosses each cut in every layer. One node's trace of the first run has its cores 42% busy |
| The loss | about 85 | 13 s of silence, some 50 s of loading, and two layers again |
| The reading | 327 | It has 41 s of work for each core, but each of its walks goes from site to site, and crosses a link at every second or third. That node was idle for 89% of it |

**The model** gives 1,699 s for this job on 47 machines at 0.8 Gbit/s, with the measured pace of 0.64. Less the loss, the run took 1.23 times that: 1.19 for the gates, and 1.53 for the reading.
Its table has a pace of 1, with which it gives 2,362 s.

**Eight losses an hour.** Checkpoints came about every 110 s, and each was 95 to 135 s old when it was committed, going by the counts of gates. So a loss at a random moment discards about 170 s, and with the silence and the loading costs about 235 s.
The two that we measured cost 285 and 85 s. Eight an hour would then cost **about half** of the speed on these links, where the aim is 25%. The shorter intervals that follow repeated losses would take a little off that.
[The earlier projection](../surviving/deaths.md#eight-losses-an-hour-at-the-targets-size) of 25% assumed 96 owners with 1.2 GB each, but this job has 34 to 45 with 3 to 4 GB.

## What is left

- The balancer looks only a moment ahead. With the outlook that the time left already uses, it could take its last layout while sites are still small, and save about 100 s.
- The reading takes 15% of the job, where the aim is 8%.
- The time left swings between a third and several times the truth, and said "1 s" just after the restart. Sites that have been loaded seem to count as gates just done.
- A checkpoint's `computed_s` was up to 33 s more than the time since the submission.
- While sites load, the guess that they are dense still has lenders named.
- The other four jobs of the target have only been modelled.
