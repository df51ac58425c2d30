# The record of groups, climbs and unsteady machines

The audit, the campaign and scenes of our own ran on real processes, led by a model that wrote none of the code. Each cluster had three cores, on a host whose load was two to three times its cores.
So the record says little about times.

| Run | Commit | Faults | What was compared with the reference | Breaches |
|---|---|---|---|---|
| Audit, seed 90417, all kinds for members | a17f8f74 | 7, which harmed 30 members | 170 results, 253 partial ones, 55 states, 130 checkpoints | 172, all from (2) |
| Campaign, seed 90421, `groups-readings` | a17f8f74 | 23 | 47 results, 96 checkpoints | The checker failed (5). Mended, it gave 12 of (6) and 1 of (9) |
| Audit, seed 90442, nine other kinds | 31aa2f3f | 9 | 212 results, 368 partial ones, 66 states, 55 checkpoints | 12 of (8), 1 of (10) |
| Campaign, seed 90433, `plain` | 31aa2f3f | 31 | 184 results, 266 checkpoints | 5 of (7), 1 of (9) |
| Scenes | both | 75 | 82 results, 40 of them with members | (1) and (3) |
| **After the last fixes:** audit, seed 90455, members killed and drained | 342373b7 | 2, which harmed 9 members | 47 results, 59 partial ones, 8 states, 21 checkpoints | 3 of (8) |
| Campaign, seed 90457, `groups-readings` | 342373b7 | 23 | 30 results, 78 checkpoints | None |
| Campaign, seed 90458, `groups` | 342373b7 | 23 | 45 results, 56 checkpoints | None |

No result had a wrong bit, and nothing saved was lost. No seed was run twice.

The scenes crossed groups with thresholds, single precision, compensation, series, samples, a trajectory, start states, bras, ladders, climbs and early stops. Most had a trap that spreads small gates.
Members were killed, paused, drained, given notice, and restarted with empty and old disks. Leaders died, other jobs came, runs were suspended and cancelled, and one moved from a group to a guest and back. Some had links of 0.1 Gbit/s.
Idle nodes then held at most 45 MiB more than at their start. A U(1) gate at bond 4,096 ran on nodes of 500 MiB, of which none took over 368. With 385 MiB the job failed, and said why.
A run that 0.3 had half done with lenders went on in a group with `--new-arithmetic`, and passed `verify`. Its bits have no reference.

## The product's faults

1. **A node stood still for good.** `read_views` kept the GIL for small sites. The products of a pair gave the core to a waiting worker, which needed the GIL to give it back.
   Every ladder reads pairs, and four nodes met this in nine minutes. We first took their silence for starvation. It is mended, with a test. A trap on sharing work with the GIL held found no other such place in the tests of local readings and spread gates.
2. **A large result could not be fetched,** since the ledger's excerpt no longer pickled. It had been mended before the audit ended.
3. **One pause of 2 s had a node called starved for 70 s,** and kept from new work. It is mended, and the same scene then gave no warning.
4. **A gate that takes several times its estimate is shown as 100% done.** It stays, as a known issue. If such a gate is spread, a drain may wait for it. That was not tried.

## The checks' faults

5. Both checkers took the number of a climb's rung for its cap. Mended.
6. The campaign did not know that a harmed member pauses its run. Mended.
7. It compiled a climb's reference without the notes of turns, so estimates differed. Mended, and the five results then agree.
8. The audit held a partial rung against any rung with its cap. It now goes by the threshold too, and both records then pass that check. The doctor's 75 lies are all caught in the last record, once a forged pause has a reason.
9. The campaign misses a third copy in another rack, which has no event. The witness saw that copy both times, so status was right to stop warning. Not mended.
10. The audit's researcher asked for more caps before a run of one cap was done, and counted the documented refusal. Not mended.

## What was checked

[The list](../../tests/promises.md) has 197 promises, and 98 of them name a check of the audit or the campaign. All those checks ran, but only 16 of the audit's kinds of fault did.
So the promises of full and sick disks, restored stores, lack of memory and harmful runs met few faults or none. The other 99 were not checked here.

Of P123, a member's share in fair turns was not checked, nor that machines which fail often are no members. No shot of a job of several got members, and no fault met a group at bonds above 2,048.
The campaign does not match a climb's statuses to its checkpoints, since it goes by the cap.
