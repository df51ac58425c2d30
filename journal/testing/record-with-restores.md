# A record with restores, against every promise

A model that had written none of the code did this in an hour, at commit 545cd245, on six cores that its clusters shared. It aimed at the changes since [the last such record](record-against-every-promise.md).
No confirmed data was lost, and no result that was compared was wrong. It showed three bugs, each of which leaves a confirmed job waiting.

## Method

| Record | Cluster | Faults | What it has |
|---|---|---|---|
| [The audit](../../tests/audit/README.md), seed 1501 | etcd, racks, 5 nodes | 52, each of another kind | 33,060 calls, 787 jobs, 599 results, 952 checkpoints, 80 restarts. 52 of its 56 checks held: [see below](#the-audits-breaches) |
| The audit, seed 1502 | etcd, 5 nodes | 7 | 2,445 calls, 51 jobs, 37 results, 113 checkpoints, 9 restarts. None of its 56 checks found a breach |
| *Eras*: [eras.py](../../tests/open_bugs/core/kit/eras.py), seeds 1532 to 1534 | etcd twice, SQLite once; 4 nodes | 57 | 12,598 calls about 177 keys, 714 results to the bit, 251 checkpoints, 23 restarts |
| *Backups*: [backups.py](../../tests/open_bugs/core/kit/backups.py), seeds 1521 and 1522 | SQLite, etcd; 3 nodes | 28, and 9 restores | 785 calls, 181 results, 19 repeats of deleted jobs |
| *Vectors*: [exact.py](../../tests/open_bugs/core/kit/exact.py), seed 1511 | SQLite, 8 nodes | 22 | 236 jobs, 12 restarts, and 7,690 numbers against its own state vectors |
| *Heavy points*: [rare.py](../../tests/open_bugs/core/kit/rare.py), twice | etcd, 4 nodes of 384 MiB | 7, and a last restore | A sweep with 3 points set apart |

In Eras, three clients give commands about one key at once, and the checker looks for an order that explains every answer. Its faults include 6 restores of the newest backup, 6 restores that were undone while a machine was frozen,
8 drains of coordinators, 6 wrong `machine gone` and 6 revoked machines. Calls wait while a store is swapped. In Backups an older store stays, and owners repeat, extend, cancel or delete their jobs.

The harness had faults of its own:

- Seed 1532 counts only its first 3 minutes, after which the stores that were set aside had filled its disks. It also missed the file `DRAINED`, so only seed 1534 wiped coordinators, twice.
- Two faults of seed 1533 did not happen: a cut with no sender, and a `machine gone` that was rightly refused.
- Seed 1521 held one new stage against the reference of an older ladder. That result was not compared again.
- The scene of heavy points had its parameter in a gate's definition, so all points were compiled at the submission. It now reaches the points that the leader compiles.

## Verdicts

"Held" means only that these cases had no breach. [The known issues](../../README.md#known-issues) stand.

| Id | Verdict, and its cases |
|---|---|
| P51, P45 | **Broken**: [a deleted job's repeat is confirmed, and never computed][repeat]. Backups met that 9 times: after or during a kill, a cut or a failover |
| P51, P38 | **Broken**: [a deleted sweep never gets its points' programs back][sweep]. It was first suspected from the code |
| P36 | **Broken**: [a run waited 130 and 135 s after its link was mended][link]. Commit 7a6028b3 took 18 and 25 s in the same scene. The cause of that difference was not traced |
| P53 | Broken once in Eras, by the known issue of repeats |
| P11 | One deleted job stayed as a stray. It had ended just after a restore, so `protocol/cluster/tombstones.py` probably spared it on purpose |
| P1, P2, P3, P5, P12, P16, P17, P26, P41 | Held, in the audit's checkpoints and in all histories. Disks were in memory, so no missing sync would show |
| P13, P13a, P14, P18, P19, P20, P20a, P21 to P25, P27, P79, P122, P124 to P127 | Held, for the results above. Only Vectors is independent of the reference |
| P52, P54 to P58, P74, P75, P118 | Held in Eras: 907 submissions, 85 deletions, 45 cancellations, 160 suspensions and 33 acceptances. Backups had 6 cancellations under an older store |
| P66, P67, P87, P88, P128 | Held in Eras. Of several drained coordinators, the disk of only one said `DRAINED`, and that of a SQLite store never did. |
| P73, P73a, P82, P101 | Held. All 20 results that were asked for after undoing a restore in Backups had their bits |
| P23a, P23c, P77 | Held for the heavy points, also when a restored store adopted all three |
| P4, P4b, P6, P7, P8, P9, P9a, P10, P31 to P35, P37, P39, P42 to P44, P46, P47, P48, P60, P61, P68, P84, P85 | Held in both audits, but for the breaches below. P6 had no run that was long enough to break it |
| P4a, P7a, P15, P23b, P32c, P39a, P40, P40a, P61a, P63a, P76, P86, P89, P95, P96, P100, P106, P107, P110, P111, P116, P119b | Held in seed 1501, which had only one or two faults for each |
| P33a, P36, P45, P119, P119a | Breached in seed 1501, and not traced |

## The audit's breaches

Seed 1501 had five. None was traced or run again. Its three cores were so full that one small result took 50 s to serve.

- P119: a run with lent gates restarted as a node was killed, during the fault that kills lenders. That node may also have owned sites.
- P45: a drain had not ended after 120 s. It got on, from 2,336 copies to 794.
- P33a: a follower called a running run paused. A known issue is like that.
- P36, twice: runs waited 42 s after a leader's disk was filled, and 64 s after a coordinator came back with an old disk.

## Not checked

| Why | Id |
|---|---|
| It is inside a node or a link | P6a, P12a, P17a, P17b, P17c, P27b, P30, P97, P98, P104, P105, P109, P120, P121 |
| It needs exact values of truncated, noisy or unusual circuits | P27a, P27c, P28, P29, P29a, P29b, P29c, P29d, P99, P103, P117 |
| It needs a harmful or oversized job | P18a, P32a, P49, P49a, P49b, P49c, P49d, P77a, P115 |
| It needs hostile input, or a look inside a host | P62, P62a, P62b, P62c, P63, P63b, P63c, P63d, P63e, P64, P64a, P64b, P64c, P65, P90, P90a, P90b, P91, P91a, P92 |
| It needs another release, Slurm, `--dir` or a browser | P15a, P33b, P69, P70, P70a, P70b, P71, P71a, P71b, P81, P83, P93 |
| It needs more machines or time | P46b, P51a, P72, P113 |
| No fault or check of these records was aimed at it | P8a, P9b, P32b, P43a, P45a, P46a, P47a, P47b, P50, P59, P64d, P67a, P73b, P73c, P78, P80, P94, P102, P108, P112, P114, P123 |

## Leads

- If a machine was off during a deletion, it keeps some of the job's readings. After a restore, no repeat may then have the rest computed again. From reading.
- A stage whose source has replaced its kept state since the backup is told to say `machine gone`, where the guide says `resume --recompute`. Seen once.
- Status may remember the verdict of a stage's climb from an extension that began just then, and keep it once that is cancelled. From reading.

[repeat]: ../../tests/open_bugs/operating/repeat_of_a_deleted_job_is_confirmed_but_never_computed.py
[sweep]: ../../tests/open_bugs/operating/deleted_sweep_never_gets_its_points_programs_back.py
[link]: ../bugs/links/a-run-waits-long-after-a-cut-is-mended.md
