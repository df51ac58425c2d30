# The fault campaign and the old reproductions, before release 0.3

**`make faults` was not run whole, and one of its lines fails on the two cores that its profile asks for.** It deals about 1,300 faults. We had six cores for two hours, which the reproductions shared,
and dealt 405 in 20 clusters, of which 17 had no breach. 164 of those faults met 4605e94c or later, and only 6 met 2ba59e60, which has the last fixes.
All 3,679 results had the reference's bits, and nothing saved was lost. No failure led to a fix.

## The campaign

Two or three clusters ran side by side. On *crowded* cores, three clusters and a reproduction shared the six. A fault took 10 to 60 s, and the checker then needed 4 to 10 minutes of one core for most clusters.

| Profile | Seed | Code | Faults | Results | Restarts | Resumed, worst (30 s allowed) | Breaches |
|---|---|---|---|---|---|---|---|
| `lending` | 0 | 7a6028b3 | 36 | 16 | 0 | 2.6 s | 0 |
| `old` | 82000 | 7a6028b3 | 4 | 43 | 2 | 34.9 s | **16**, on crowded cores |
| `false-losses` | 0 | 7a6028b3 | 16 | 232 | 29 | 22.4 s | 0 |
| `sweeps` | 82200 | c0d5604e | 7 | 133 | 7 | 8.4 s | 0 |
| `unitary`, only "lose a rack" | 41 | 97d988f0 | 6 | 51 | 11 | 7.2 s | 0 |
| `hostile` | 91203 | 7a6028b3 | 26 | 580 | 17 | 43.1 s | **10**, on crowded cores |
| `unitary`, only "failover with thousands of kept files" | 21301 | 97d988f0 | 2 | 48 | 0 | 1.1 s | 0 |
| `own-sizes` | 0 | 6dfd4c27 | 35 | 209 | 22 | 19.0 s | 0 |
| `unitary` | 72001 | e34890f8 | 29 | 137 | 17 | 21.9 s | 0 |
| `plain` | 72001 | e34890f8 | 29 | 179 | 16 | 26.4 s | 0 |
| `plain` | 0 | e34890f8 | 51 | 327 | 23 | 23.4 s | 0 |
| `old` | 82000 | 4605e94c | 4 | 46 | 0 | 11.7 s | **15**, on two cores |
| `old` | 82000 | 3f6231d5 | 15 | 246 | 7 | 15.3 s | 0, on over three cores |
| `hostile` | 91203 | 4605e94c | 26 | 854 | 18 | 13.6 s | 0, on two cores or more |
| `lending` | 1 | 3f6231d5 | 36 | 23 | 0 | 1.3 s | 0 |
| `unitary` | 41 | 3f6231d5 | 46 | 212 | 22 | 13.7 s | 0 |
| `unitary`, only "failover with thousands of kept files" | 21401 | 2ba59e60 | 2 | 40 | 0 | 1.7 s | 0 |
| `plain` | 81002 | 3f6231d5 | 31 | 213 | 14 | 11.8 s | 0 |
| `unitary`, only "failover with thousands of kept files" | 21410 | 2ba59e60 | 2 | 43 | 0 | 0.7 s | 0 |
| `unitary`, only "failover with thousands of kept files" | 22000 | 2ba59e60 | 2 | 47 | 0 | 1.0 s | 0 |

Seed 81002 was also begun at 4605e94c, and stopped after a minute to free its cores. These were not run:
- nine of the ten clusters of 50 plain faults
- two of the three clusters of `own-sizes`
- the second cluster of `false-losses`
- the ten unitary seeds of 45 faults, but for seed 41

## The failures

All three look like [the starved leader](../bugs/clients/a-starved-leader-answers-too-late.md), which is still open. We ran those seeds again with more cores to test that cause. Their passes mend nothing.

- **`old`, twice.** After the failover with thousands of kept files, twenty callers asked for hundreds of statuses. Most tries timed out in the handshake, and the wait for copies, which needs each run's status, ran out.
  In the second failure we looked at the disks: all 23 runs that it named had two copies of their circuit and their result. With over three cores, the same statuses took 25 s.
  Our first guess was that only the crowding was to blame. The second failure, with two cores for each cluster, showed that it was not.
- **`old`, the first time: a run "stood still" for 35 s.** Its history shows that it was done 7 s after its last gate. Its status reads the store, and took over the caller's second while a member caught up.
- **The other breaches of `old` came from its early end.** Runs were unfinished, and the record lacked their last events. One said that a result was not on two machines:
  the leader's log shows that its owner deleted it just as the load was killed, so the record lacks that call.
- **`hostile`: work resumed up to 43 s after "kill everything".** The store took 30 s of that to get its quorum, where it took 12 s in `own-sizes`. Its members start one after the other, and meanwhile each guard
  reads its log for every question, at 30 to 80 ms of a core. Remembering a reading would save that, but a stale one could let an old disk vote, so we did not try it on the day of the release.
  Even the clusters that passed needed up to 26 s to resume.
- **`hostile`: a run was called running for 4.7 s after its machine was cut off,** where 3.5 s are allowed. The leader then committed only every 2.3 s. We infer that it was starved, and did not prove it.

## Seeds 77100 and 77101, after the later fixes

`python -m tests.faults.campaign --seed 77100 --clusters 2 --faults 120` failed at 92fbefec, on six crowded cores, after 62 faults. Both clusters "waited 120 s for lost copies to be made again" after the failover with thousands of kept files.
**No copy was lost and no repair was stuck. It was the starved leader again, which stays open.** The wait needs a status of each run, and names those that it has no status of too.

| | 77100 | 77101 |
|---|---|---|
| Runs that the wait named | 487 | 308 |
| Those of them whose status was ever answered in that wait | 0 | 0 |
| Those that had three copies or more of every input and reading on the disks | 476 | 300 |
| Those that their owners had deleted meanwhile | 10 | 8 |
| Those that had two copies or more, but not three | 1 | 0 |
| Statuses answered a second, where about 6.5 are needed | 2.1 | 3.6 |
| Tries that timed out while connecting, and after that | 1,239 and 609 | 795 and 583 |

The 2,100 kept files had two copies from the start. By the files' dates, the leader made third copies at about 15 a second, and had made them all within 170 s of the fault's beginning. The store named them all.

**It is not new.** We dealt only that fault, with seed 77100, to both versions, once for each row. The host had four to seven runnable threads for each core. The runs on two cores were side by side.

| Code | Cores | Statuses a second | The wait | Breaches |
|---|---|---|---|---|
| 7a6028b3 | 2 | 0.3 | Ran out | Yes |
| 783ae3e1 | 2 | 0.5 | Ran out | Yes |
| 7a6028b3 | 5 | 62 and 28 | 12 and 27 s | 0 |
| 783ae3e1 | 5 | 33 and 33 | 22 and 22 s | 0 |

The passes only test the cause, and mend nothing. So few runs cannot show a small difference, and the simulator does show one. With 700 kept runs, a tick took 5.7 to 6.0 ms of CPU while third copies were made, against 4.7 to 5.2 ms at 7a6028b3.
Reports took less, so the leader's total was the same. Afterwards a tick took 4.7 to 6.7 ms, against 3.5 to 3.7. So a leader may now starve somewhat sooner.

Our wrong guesses were that the scrubber's two rounds starved the repairs, and that each status now read its run's final point. The timelines in the store show that none of the 700 needed that.
We changed nothing in the leader. Statuses that need no lock would not help the tries that end in the handshake, which are most, and moving HTTP to a process of its own is no small fix.

**The other breaches.**
- Eleven runs had no result or no end in the record, since the load was killed while they were under way.
- "Status called gate 2850 saved, and no manifest names it" has the same cause. The leader logged that checkpoint 0.7 s before that status was asked for. The record's last history of the run is from 1.4 s before the checkpoint.
- "No result was read in stretches" was [a fault of the load](../bugs/tests/the-campaigns-load-was-no-longer-read-in-stretches.md), and would have failed on any host.

## The reproductions of old bugs

All 131 scripts ran once, on commits from 7a6028b3 to 4605e94c, beside the campaign. 123 said that their bug is gone.

| Bug | What its script said | Why |
|---|---|---|
| A commit that is too large | A colleague's small run was not done within 20 s, twice. No leader resigned | On crowded cores a tick took 4 to 8 s while the ladder's 64 rungs began, and the small run took 22 s from its confirmation. On two cores of its own, the unchanged script passes at 4605e94c |
| A large result | Its run did not end within 200 s | Likewise: on two cores of its own it passes, and the fetch took the leader from 100 to 104 MiB |
| Recipes that nobody counts | The program still ran after 240 s, in its third attempt. The colleague had no restart | On two cores of its own it is done in one attempt. What ended the two attempts was not recorded |
| Five others | The bug is there, or no verdict | [They no longer fit](old-reproductions.md). Adapted copies of the first four pass. That of the upgrade was not run again |

The script of short Pauli strings that pile up behind a cut passed both times by its weaker test: no node ran out of memory in 150 s, and the reading had not ended by then.

## The known issues

Four cases in [the list](../../README.md#known-issues) had no expected failure, and now have one: the needless resignation, the move across two workers' broken link, the heavy point of a sweep, and the starved leader.
The last shows only one of that bug's causes, since the bug itself depends on the host's load.
