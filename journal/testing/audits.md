# What the audits counted

[The audit](../../tests/audit/README.md) holds a real cluster against [the promises](../../tests/promises.md).

## Commit b0c0a14

19 campaigns had 377 faults of 81 kinds and 4,638 confirmed runs. They compared 3,199 results and 477 saved states with the reference, and loaded
7,284 checkpoints whole, 1,454 of which they compared with `reference --until`. No value differed, and no checkpoint was torn.
These 19 promises were broken, there or in scenes aimed at them: P4, P6, P11, P15, P19, P33, P35, P36, P37, P40, P43, P44, P46, P53, P54, P58, P59, P61 and P62.

## While the bugs of b0c0a14 were being fixed

Each cluster had 3 cores. For much of the time the host took 20 to 60% of those, and a status took up to a second. So a value that is right means as much
as ever, but a wait that is too long says little. "Stopped" campaigns were ended by hand, so their last look at the disks, and some references, are missing.
Runs that were under way then are not counted as breaches. The commit is that of `src/`.

| Seed | Commit | Faults | Runs | Results compared | States compared | Checkpoints loaded / compared | Breaches |
|---|---|---|---|---|---|---|---|
| 3501 | 0f71b0e | 11 | 52 | 30 | 0 | 111 / 20 | a, c, d, e |
| 3502 | 0f71b0e | 14 | 68 | 47 | 0 | 152 / 16 | a, b, c, e, f |
| 3504, stopped | 9698639 | 6 | 95 | 0 | 0 | 196 / 0 | e, h |
| 3505, stopped | 9698639 | 8 | 23 | 0 | 0 | 68 / 0 | e, g |
| 3506, stopped | cec833f | 7 | 169 | 10 | 2 | 292 / 0 | e, j |
| 3507 | cec833f | 10 | 69 | 52 | 10 | 202 / 14 | d, e, i |
| 3512 | 852c1d7 | 29 | 185 | 134 | 18 | 343 / 25 | e, h, i |
| 3513, cut short by i | 46a0644 | 11 | 140 | 84 | 12 | 191 / 23 | e, i, j |
| 3516, stopped | 2cda3c6 and c51ee4c | 13 | 79 | 50 | 6 | 90 / 0 | j |
| 3517, stopped | 2cda3c6 and c51ee4c | 17 | 74 | 45 | 1 | 72 / 0 | j, k |
| 3518 | 735f3ba | 5 | 14 | 8 | 3 | 31 / 5 | l |
| 3519 | 735f3ba | 13 | 31 | 20 | 5 | 44 / 5 | j, m |
| All of these | | 144 | 999 | 480 | 57 | 1,792 / 108 | |

Seeds 3503, 3511, 3514 and 3515 were stopped within their first faults, and were not judged.

**No result, state or checkpoint differed from the reference, no checkpoint was torn, no healthy run failed, and nothing saved was lost.**

| | Promise | What happened | Since then |
|---|---|---|---|
| a | P20 | Saving a state ended in a `NameError` | Fixed; not seen from 9698639 on |
| b | P37, P46 | The leader's file keeper was frozen for 40 s. The leader resigned only after 30 s, and three submissions waited for 36 to 48 s | Fixed; not seen when that pause was repeated |
| c | P11 | A damaged mark stayed on its disk | Not seen in 3518 |
| d | P58 | `result --wait --save-state` gave up when a finished run was reopened | Not tried again |
| e | P33, P44 | A follower called running runs paused. After an early stop all gates counted as done | Fixed; not seen from 3516 on |
| f | P61 | A follower that was cut off honoured a revoked token | Fixed; not seen in 3513 |
| g | P8, P45 | A file keeper that had lacked memory for 11 s never served a file again | Not seen in 3518 |
| h | P11 | Copies that could not be read stayed, after they had been made again elsewhere | Not seen in 3518 |
| i | None as such | A ladder's result took over 10 s, at which the audit's client gave up each try. Each reading costs a connection, and a result that nobody waits for is built to the end | Fixed, as [a crowd gets no results](../bugs/hangs-and-status/a-crowd-gets-no-results.md). For a while the client waited longer, [which is undone](fault-test-changes.md#a-check-of-the-campaigns-operator-and-the-audits-excuses) |
| j | P36, P37, P39 | Waits of 31 to 97 s where 30 are promised, and four restarts for "cannot load the run's files" with no harm done to a machine. Nodes got under a tenth of a core, or fell silent | [Explained, and repeated](../bugs/hangs-and-status/long-waits-on-starved-cores.md) |
| k | P61 | A follower and half of the machines were cut from the rest. It honoured a token that was revoked meanwhile. The operator was told that it might | **Open** |
| l | P45, P53 | A leader was refused all memory for 11 s. It answered one call with 500, and ended and was started again 4 s after the shortage | Both are [fixed](../bugs/hangs-and-status/leader-short-of-memory.md) |
| m | P34 | A machine was killed, and 5 s later another coordinator began to lead. Within a second it called a sweep `running` on that machine, 5.8 s after the kill, where 3.5 s are promised | [Fixed](../bugs/hangs-and-status/new-leader-says-running.md); not audited again |

The audit has 107 kinds of fault. Of those, 96 struck at least once, and 85 on 852c1d7 or later. These never did, or missed their aim:
files rot on a running machine; leader's failing disk; lose a fifth of a machine's packets; a machine wakes beside its replacement; no fault; kill a store member;
keep killing coordinators; pause the leader in a deletion, and in a submission; kill the leader in a cancellation; freeze a worker and kill its node.

## Commit dc2552a

Five clusters had four cores each, on a crowded machine. No result, state or checkpoint differed from the reference, and no run failed.

| Seed | Faults | Runs | Results compared | States compared | Checkpoints loaded / compared | Breaches |
|---|---|---|---|---|---|---|
| 3601, cut short by i | 3 | 38 | 24 | 3 | 38 / 11 | i, and 13 lines that seem to follow from the early end |
| 3602 | 9 | 41 | 28 | 4 | 59 / 10 | None |
| 3603 | 9 | 71 | 46 | 4 | 189 / 10 | i |
| 3604 | 9 | 76 | 60 | 12 | 134 / 10 | i |
| 3605 | 9 | 66 | 47 | 8 | 93 / 10 | i |

**Finding i needs no crowd.** Eight results did not come in 150 s to callers that wait 10 s for each try. The audit of b0c0a14 had no such breach, so a fix may have made results dearer.
The 13 lines are about runs that were under way, and about checkpoints of four runs that the witness has no manifest for. They were not followed up.

Seed 3601 was run again on 585ec7d, and was cut short at the same place. **The other lines of both runs follow from that.** A researcher reads a history only after
the result, so the checks held statuses against histories that were old or had never been read. The leaders' logs have each checkpoint, loss and extension in question.

## From a18d4b8 on

One cluster at a time had four cores, on a crowded machine. Each of the 107 kinds of fault struck at least once, and so did a new one, the blank store.

| Seed | Commit | Faults | Runs | Results compared | States compared | Checkpoints loaded / compared | Breaches |
|---|---|---|---|---|---|---|---|
| 4100 | a18d4b8 | 11 | 127 | 92 | 18 | 333 / 17 | None |
| 3601, cut short by i | 585ec7d | 3 | 68 | 52 | 5 | 82 / 15 | i |
| 4101 | 585ec7d | 22 | 235 | 163 | 26 | 423 / 15 | i |
| 4102 | 585ec7d | 22 | 427 | 292 | 50 | 752 / 23 | k |
| 4103 | f97d9f3 | 22 | 315 | 217 | 38 | 748 / 19 | l, n |
| 4104 | 3df45fb | 21 | 333 | 214 | 37 | 701 / 23 | n |
| 3601, with other faults | 8d6d002 | 9 | 183 | 123 | 24 | 384 / 17 | n |
| 4105 | b7346a2 | 14 | 241 | 162 | 31 | 544 / 22 | k |
| 4106 | 40aad03 | 18 | 269 | 182 | 31 | 651 / 15 | o |
| 4107 | 5394154 | 12 | 123 | 83 | 17 | 232 / 17 | n |

**No result, state or checkpoint differed from the reference, no checkpoint was torn, no healthy run failed, and no wait for work was too long.**

| | Promise | What happened | Since then |
|---|---|---|---|
| i | As above | A ladder's result did not come in 150 s | Fixed; not seen from f97d9f3 on |
| k | P61 | The revoked token in an even split | Fixed; not seen in 4107, which has that fault |
| l | P45 | A file keeper's thread died as it started, and the keeper ended | Fixed; not seen in 4105 and 4106, which have that fault |
| n | P33 | Between two leaders, a stale status called a running run paused | Fixed between two leaders. In 4107 it came once more, during a one-way cut, and was [fixed after that run](../bugs/hangs-and-status/status-was-not-true.md) |
| o | P9 | A ladder that had finished as it was suspended did not make a lost reading again | [Fixed](../bugs/hangs-and-status/a-finished-ladder-stays-suspended.md) |

## From 213cea7e on

One cluster at a time had four cores, on a crowded machine. The 108 kinds of fault were dealt out among the clusters, and each struck at least once.

| Seed | Commit | Faults | Runs | Results compared | States compared | Checkpoints loaded / compared | Breaches |
|---|---|---|---|---|---|---|---|
| 4200 | 213cea7e | 27 | 407 | 286 | 47 | 909 / 18 | n, p, q |
| 4201 | 2cb5f861 | 27 | 429 | 301 | 52 | 942 / 19 | r |
| 4202 | f6f75b06 | 27 | 596 | 414 | 78 | 1,192 / 21 | s |
| 4203 | f2d4cae1 | 29 | 467 | 329 | 54 | 1,083 / 17 | t |
| 4204 | f2d4cae1 | 2 | 60 | 47 | 9 | 86 / 2 | None |

**No result, state or checkpoint differed from the reference, no checkpoint was torn, no healthy run failed, and no wait for work was too long.**

| | Promise | What happened | Since then |
|---|---|---|---|
| n | P33 | As above, 0.9 s after the leader was killed | That commit is from before the last fix |
| p | P33 | A follower that heard no node called running runs paused, and blamed their nodes | [Fixed](../bugs/hangs-and-status/a-deaf-follower-blames-the-nodes.md). Seed 4204 has that fault for 40 s, but no stale status came from its victim, so the audit has not confirmed the fix |
| q | None | The check of P39 blamed a gentle fault for a restart. The fault before it had killed the run's node while the run was being suspended, and a history has such a restart only when the run goes on | The check erred, and [is replaced](fault-test-changes.md#two-checks-of-the-audit-that-blamed-the-wrong-thing). The same record showed u |
| r | P45 | A worker whose node had just died ended with a traceback | [Fixed](../bugs/members/a-worker-without-a-node-crashes.md); that fault was not repeated |
| s | P6 | The check of P6 saw a sweep with a bound of 1 s go 8 s without a checkpoint. It shared one thread with other runs, and computed for 0.5 s of those. A crash would have set it back by all 8 s | The check was right, and the bug is [fixed](../bugs/members/batches-ignored-the-five-minutes.md) |
| t | None | The check of P33 took a stale `paused` for invented. Two coordinators were dead, and the run did stand until they were back. With no quorum, no history can record a pause | The check erred, and is replaced likewise |

### With 40,000 kept runs

That is what 40 researchers may keep. On 213cea7e, a cluster with three nodes was filled as `benchmarks/cluster/leader.py` does it, with no waiting runs, and had four cores in all.
One run computed, and a client kept submitting. What was killed was started again at once. P36 and P37 allow 30 s, and **held in every trial.**

| Coordinators | Killed | Longest wait for a sign of life | For a confirmation | Until all members voted |
|---|---|---|---|---|
| One, with SQLite | Its process, twice | 2.6 s | 2.7 s | |
| | Its machine | 3.2 s | 3.2 s | |
| | Everything, twice | 5.0 s | 5.0 s | |
| Three, with etcd | The leader's process | 2.8 s | 3.8 s | 21 s |
| | The leader's machine | 3.6 s | 4.3 s | 23 s |
| | That, and 4 s later the next leader's | 5.9 s | 8.8 s | 30 s |
| | Two coordinators' machines | 6.8 s | 8.0 s | 49 s |
| | Everything | 20.3 s | 20.4 s | 50 s |

The first start after the filling took 26 s to a confirmation with etcd, so there is little room. A second trial of "everything" was cut off by the experiment's own time limit.
Not tried: waiting runs, fewer cores, and a second coordinator that stays away while the first does not vote yet.

## From 00fd64e6 on

The list still has all 72 promises of b0c0a14 in their words, with none of the exceptions that the documents then made. P31 now also says, as the README does, that a paused run reports its progress.
Each cluster had three cores, or at first four, of which the host took up to 30%. Each of the 109 kinds of fault struck at least once. The new one cuts a follower from the nodes, and asks it about a run.

| Seed | Commit | Faults | Runs | Results compared | States compared | Checkpoints loaded / compared | Breaches |
|---|---|---|---|---|---|---|---|
| 4300 | 00fd64e6 | 9 | 44 | 32 | 4 | 102 / 12 | None |
| 4301 | 00fd64e6 | 27 | 140 | 101 | 18 | 292 / 16 | None |
| 4305 | 6729d629 | 4 | 45 | 32 | 8 | 143 / 6 | None |
| 4302 | 6729d629 | 27 | 194 | 127 | 21 | 518 / 13 | None |
| 4303 | 51c605df | 27 | 155 | 102 | 20 | 418 / 12 | None |
| 4304 | 9e7ec694 | 27 | 214 | 144 | 29 | 519 / 16 | v |
| 4306 | 7e9b4b3f | 16 | 263 | 174 | 37 | 639 / 9 | w |
| All of these | | 137 | 1,055 | 712 | 137 | 2,631 / 84 | |

**No result, state or checkpoint differed from the reference, no checkpoint was torn, and no healthy run failed.**

| | Promise | What happened | Since then |
|---|---|---|---|
| p | P33 | See above | Confirmed as fixed. In 4305 the deaf follower was asked 18 times, and always said `running` |
| r | P45 | See above | Confirmed as fixed. A real node was killed just as it started a worker: five times with no traceback, and without the fix five times with one |
| u | P33 | In the record of 4200, a run lost its node as it was being suspended. Status showed the lost gates as done, and nothing as unsaved | Fixed, and [confirmed](#from-5fb9c454-on) |
| v | P68 | `verify` called it a breach that a ladder's lower rung, whose state had been dropped, ran again from gate 0 | [Fixed](../bugs/extensions/verify-expects-a-dropped-state.md); not audited again |
| w | P37 | Two of the first submissions waited 37 and 45 s, up to the 84th second. Until the 75th, a failed campaign's cluster was still running on the same three cores | Not seen in the rest of that audit |

### The campaign's profiles

One cluster at a time had three cores, on the same host. `plain`, `unitary` and `large` were not run, nor the other lines of `make faults`. No seed was run twice, but for a first start of `false-losses`,
with both its clusters on two cores, which was stopped within a minute. No value or checkpoint differed from the reference.

| Profile | Seed | Commit | Faults | Runs | With a result | Checkpoints loaded | Verdict |
|---|---|---|---|---|---|---|---|
| `false-losses`, on two cores | 0 | 00fd64e6 | 3 of 16 | 38 | 25 | 42 | **Failed:** x, and five waits of 39 to 48 s |
| `false-losses` | 1 | 00fd64e6 | 16 | 305 | 238 | 591 | No breach |
| `sweeps` | 4310 | 6729d629 | 11 | 115 | 86 | 205 | No breach |
| `hostile` | 4311 | c82aa5bd | 11 of 12 | 233 | 184 | 154 | **Failed:** [the wait for a ladder was wrong](fault-test-changes.md#the-campaigns-wait-for-a-ladder-with-no-gate-left) |
| `own-sizes` | 4312 | a28e1e09 | 13 | 87 | 69 | 153 | No breach |
| `old` | 4313 | 9e7ec694 | 3 of 6 | 95 | 67 | 115 | **Failed:** x |
| `old`, one failover | 4314 | 7e9b4b3f | 1 | 122 | 97 | 165 | No breach |

The other lines of the failed ones are about runs that were under way at the early end.

**x. The campaign waited 120 s for copies that were there.** The disks that it left have two or more of every file in question. But it also needs a status of each run, and allows 0.6 s to connect and 1 s for the answer.
The leader was slower than that. The kernel shared the cores among sessions (`sched_autogroup_enabled`), and each machine is a session, so `nice` did not make nodes give way to coordinators.

**The leader has become slower,** which may have had a part in this. On idle cores it takes [1.4 times the CPU of b0c0a14](cost-of-the-fixes.md#the-leader), and answers 20 callers in 0.1 s where it took 0.06 s.

**x is [an open bug](../bugs/clients/a-starved-leader-answers-too-late.md).** The profile `old` also failed in this way at 7f5052ef, on three cores. Seed 82000 was then run with 14 faults, to compare versions, and with no fix in between.
Each version had its own campaign. Other work shared the cores, and grew from run to run, so the times are rough.

| Commit | Cores | Faults | "Failover with thousands of kept files" took | Verdict |
|---|---|---|---|---|
| bdfef574 | 2 | 4 | 158 s, until the wait ran out | **Failed:** x, and four waits of 33 to 45 s |
| b0c0a14 | 3 | 15 | 39 s | No breach |
| b0c0a14 | 2 | 4 | 144 s, with no wait running out | Stopped after that fault, and not judged |
| c1333c93 | The same 3 | 15 | 97 s, with no wait running out | No wait ran out, and `work_resumes_in_time` and `running_means_progress` held. The checker was stopped for lack of time, so the other promises were not judged |

Three more clusters of that seed, with no faults, served only to measure the leader under a crowd. They were not judged, and the bug's file has their numbers.

## From 5fb9c454 on

One cluster at a time had four cores, on a crowded machine. The faults that are near the newest fixes came first. Each of the 109 kinds was dealt to a cluster, except "no fault".
No seed was run twice. Seed 4403 was stopped in its second fault, so that the next could aim at the store, and was not judged.

| Seed | Commit | Faults | Runs | Results compared | States compared | Checkpoints loaded / compared | Breaches |
|---|---|---|---|---|---|---|---|
| 4400 | 5fb9c454 | 27 | 376 | 259 | 41 | 959 / 103 | y |
| 4401 | 508f2243 | 21 | 409 | 276 | 47 | 824 / 97 | None |
| 4402 | 78025da3 | 24 | 350 | 244 | 45 | 699 / 80 | z |
| 4404 | 73fcc897 | 26 | 245 | 168 | 29 | 440 / 81 | None |
| 4405 | c21b6217 | 13 | 197 | 150 | 26 | 385 / 68 | None |
| 4406 | c21b6217 | 29 | 453 | 309 | 50 | 922 / 84 | None |
| 4407 | a3377852 | 10 | 149 | 112 | 21 | 269 / 68 | aa |
| All of these | | 150 | 2,179 | 1,518 | 259 | 4,498 / 581 | |

**No result or state differed from the reference, nor did a checkpoint but for the false alarm aa. No checkpoint was torn, no healthy run failed, and no wait for work was too long.**

| | Promise | What happened | Since then |
|---|---|---|---|
| s | P6 | See above | Not seen in any of these |
| u | P33 | See above | Confirmed as fixed. In seeds 4400 to 4405, 363 statuses were of a chain that had begun and had no nodes. None showed gates beyond its checkpoint, as 13 did in the record of 4200 |
| v | P68 | See above | Not seen. Its fault came once, in 4400, and nobody checked that it hit such a ladder |
| y | P35 | Every disk was full for 40 s, and the lead changed hands. Two runs stood still for 22 s, and were called `running` | [Fixed](../bugs/hangs-and-status/new-leader-says-running.md#on-a-full-disk). In 4404, statuses gave the new reason |
| z | P35 | After the leader's disk had rotted for 12 s, three runs with a tolerance stood still between two caps, and were called `running` | [Fixed](../bugs/files/a-tolerance-waited-for-the-leaders-disk.md). Not seen in 4405, where that fault damaged such readings again |
| aa | None | A run that stops early at gate 6,084 had run ahead, and saved a checkpoint at gate 6,123. The audit held that against `reference --until=6123`, which stops at 6,084 too. With a `--stop-below-fidelity` of 1e-200 for 1e-100, the reference gets to 6,123 and has the checkpoint's very bits. The run's result was right | The check erred, and **is not mended:** `of_checkpoint` in `tests/audit/__main__.py` should lower that threshold. Leaving the option out gives other bits. The seed was not run again |

### The campaign and the simulator

The `false-losses` line of `make faults` ran whole at a3377852, on eight cores: 32 faults and no breach. That was the second run of its seed 0, which had failed on two cores (x).
Nothing had been fixed for that failure in between, and the `old` profile was not run again.

| Fresh seeds of the simulator, over all ranges | Failed | Since then |
|---|---|---|
| 10,400 at 00fd64e6 | 5 | A task that fits no node waited for a dead machine. Fixed |
| 16,800 on four later commits, up to a3377852 | 3, all with full nodes | All are fixed. [The last](../bugs/shortages/a-run-on-one-node-passed-for-one-on-all.md) was a run that had been moved onto one node |

## Commit 995bd89d

The list has all 72 promises of b0c0a14 in their words, but for P31, which says more. Two clusters at a time had four cores each, on a crowded machine.
Seeds 4501 and 4502 shared out the 109 kinds of fault, and none missed its aim. No seed was run twice.

| Seed | Faults | Runs | Results compared | States compared | Checkpoints loaded / compared | Breaches that the audit found |
|---|---|---|---|---|---|---|
| 4501 | 55, half of the kinds | 510 | 340 | 62 | 1,096 / 72 | None |
| 4502 | 54, the other half | 494 | 347 | 66 | 884 / 120 | None |
| 4505 | 16 kinds, most at the leader, each for 40 s | 425 | 281 | 56 | 954 / 37 | None |
| 4503, with walkers | 50, most at the leader | 274 + 116 | 180 + 308 | 23 + 240 | 214 / 15 | None |
| 4504, with walkers | 36, most at disks | 388 + 153 | 225 + 414 | 31 + 373 | 253 / 19 | None |
| 4506, with walkers | 16 wrong dates | 115 + 35 | 69 + 105 | 7 + 56 | 98 / 11 | 54 false alarms |
| All of these | 227 | 2,206 + 304 | 1,442 + 827 | 245 + 669 | 3,499 / 274 | |

**No result, state or checkpoint differed from the reference, no checkpoint was torn, no healthy run failed, and no wait for work was too long.**
Three things were added for this audit, and are not in the repository.

- **Walkers** took the place of four researchers, and their counts follow the plus signs. They send one ladder to all coordinators at once, race extensions, cancel and suspend at random,
  and read the result, the state and the events again after each step. So one run may count for several results.
- **Wrong dates** (P50) move the date of the leader or of a worker by an hour or a year, either way, with and without a restart. That does not reach etcd or the monotonic clock.
  The audit holds a history's times against its own, which gave the false alarms. With the shifts taken out of those times, the record has no breach.
- **A second checker** held each record against some 35 further rules, such as that a resumption or a priority holds, and that a finished run's status agrees with its result. It caught five forged lies,
  one of them only once it was aimed at a machine that the rule covers.

The audit itself never compares its longest job, of 1,380,000 gates. Six runs of it finished, after up to 11 restarts and 133 layouts. They were compared by hand, and had the reference's bits.

The second checker and the walkers found these, which **the audit has no check for.** All were open at that commit.

| | Promise | What happened |
|---|---|---|
| ab | P14, P33 | After an early stop, the finished run's status has the truncation error and the fidelity of gates that ran ahead. It takes no fault. Three runs said 0.21, 0.25 and 0.31, where the result and the reference have 0.050 |
| ac | P13, P33 | A follower gives a finished ladder the truncation error and the bonds of its first rung: 0.0023 for 2.9e-8. Once, in 4503, a leader did so as it stepped aside |
| ad | P13, P33 | Once, in 4505, a leader that was short of memory gave a finished run a truncation error of 0 and a largest bond of 1. This was not repeated |
| ae | P51 | In 4504, both copies of a circuit were damaged, and the run failed. It was submitted again, and was confirmed on copies whose damage nobody had noticed yet. So it failed once more |

The second checker's other alarms were not counted as breaches, and only some were read in full. Just after a failover, a status can show fewer gates than the one before, with no restart.
Just after a suspension, it can still give the earlier reason, or call a ladder `running` while it chooses its next cap. A walker cancelled one finished ladder that was computing a destroyed reading again.

**Not checked:** P27 to P30, P49, P64, P65 and P69 to P72. Of P59, only that a priority is kept; of P25, P62, P63 and P68, only what the list gives to the audit. No disk lost unsynced writes, and no cluster used SQLite.

## From eda0e8e3 to 0cf2ff3d

The list of promises is that of 995bd89d. Two clusters at a time had four cores each, on a crowded machine, and every node was a process of its own.
Seeds 4701 to 4704 shared out the 109 kinds of fault, and none missed its aim. The others aimed at what had changed last. No seed was run twice. "Several at once" counts as one fault.

| Seed | Commit | Faults | Runs | Results compared | States compared | Checkpoints loaded / compared | Breaches |
|---|---|---|---|---|---|---|---|
| 4701 | eda0e8e3 | 28, a quarter of the kinds | 376 | 256 | 44 | 857 / 84 | None |
| 4702 | eda0e8e3 | 27, the second quarter | 263 | 185 | 32 | 580 / 74 | None |
| 4703 | 924e0724 | 27, the third | 279 | 180 | 38 | 713 / 85 | None |
| 4704 | 924e0724 | 27, the fourth | 330 | 227 | 42 | 740 / 104 | None |
| 4705 | 924e0724 | 18, of 6 kinds in the network | 283 | 187 | 33 | 622 / 73 | None |
| 4706 | 924e0724 | 16, of 8 kinds: memory, kills and extreme settings | 261 | 168 | 32 | 548 / 82 | ag |
| 4707 | 0cf2ff3d | 6 kinds: drains, absent disks and a blank store | 62 | 36 | 8 | 176 / 11 | None |
| 4708 | 0cf2ff3d | 9 kinds, at coordinators and their disks | 84 | 61 | 13 | 155 / 10 | None |
| All of these | | 158 | 1,938 | 1,300 | 242 | 4,391 / 523 | |

**No result, state or checkpoint differed from the reference, no checkpoint was torn, no healthy run failed, and no wait for work was too long.**

| | Promise | What happened | Since then |
|---|---|---|---|
| ag | P45 | A file keeper that had been short of address space for 19 s ended with a traceback. Its pool of disk threads starts them only when they are needed, one could not start, and `_feed` in `runtime/node.py` does not catch that `RuntimeError`. It was listening again 0.24 s later, and nothing was lost. That fault came three times in all | **Open.** It is a case of [a known issue](../bugs/memory-and-blame/refused-memory-ends-a-coordinator.md). The seed was not run again |

`--doctor` forged 46 lies into the record of 4701, and all were caught. The longest job finished once in each of 4701 to 4706. The first four were compared by hand, and had the reference's bits
after up to 13 restarts and 131 layouts. The other two were not compared.

The second checker made 253,180 comparisons in the eight records. In 1,006 of them a finished run's status had its result's truncation error, and in as many its largest bond, so ab and ad were not seen.
It does not read a follower's status, where ac was. Its 40 alarms are of the sorts that it raised before, and were not counted as breaches. About ten were read in full.
Six say that the longest job has no reference. In 15, a status showed fewer gates than the one before, with no restart; those that were read came just after a change of leader.
In 19, a run that had just been suspended still gave its earlier reason, or was called `running` between two caps or after its last.

**Not checked:** P27 to P30, P49, P50, P59 beyond that a priority is kept, P64, P65 and P69 to P72; of P25, P62, P63 and P68, only what the list gives to the audit.
There were no walkers and no wrong dates. No disk lost unsynced writes, no cluster used SQLite, and no backup of the whole store was put back. Only 15 kinds of fault ran on 0cf2ff3d itself, and none on a later commit.
Nobody checked that the faults reached the lines that had changed last.

## The campaign, from bd1ea1b7 to 0cf2ff3d

Each cluster of `make faults` ran by itself, on four cores of a crowded host, and on the newest commit. Often the checker of the cluster before it shared those cores.
The `own-sizes` and `false-losses` lines ran as two clusters each, one at a time. `own-sizes` has two on four cores, and more with more. What `false-losses` must see in its two together was counted by hand, and was there.
A † marks a line that the Makefile lacks. It has none for `large`, and the others are short ones for the last two commits. Their seeds have nothing to do with the audit's of the same number.
A cluster that may draw any kind of fault ends with "revoke a machine", and so has one more than was asked for.

| Profile, faults asked for | Seed | Commit | Faults | Runs | Results compared | Checkpoints loaded | Breaches |
|---|---|---|---|---|---|---|---|
| `plain`, 28 | 72001 | bd1ea1b7 | 29 | 295 | 249 | 405 | None |
| `unitary`, 28 | 72001 | bd1ea1b7 | 29 | 266 | 221 | 459 | None |
| `own-sizes`, 50 | 0 | bd1ea1b7 | 51 | 493 | 415 | 689 | None |
| `old`, 14 | 82000 | b037c274 | 15 | 333 | 267 | 510 | None |
| `large`, 20 † | 0 | 32b4288c | 10 | 159 | 110 | 259 | **Failed:** af |
| `hostile`, 25 | 91203 | 32b4288c | 26 | 867 | 744 | 644 | None |
| `false-losses`, 16 | 0 | a389dabc | 16 | 257 | 203 | 423 | None |
| `false-losses`, 16 | 1 | a389dabc | 16 | 265 | 210 | 508 | None |
| `sweeps`, 6 | 82200 | 4b8caf3d | 7 | 122 | 96 | 334 | None |
| `own-sizes`, 50 | 1 | 4b8caf3d | 51 | 438 | 353 | 690 | None |
| `unitary`, 2, only "failover with thousands of kept files" | 21301 | 6dd5d55e | 2 | 56 | 42 | 106 | None |
| `unitary`, 2, only "failover with thousands of kept files" | 21401 | eda0e8e3 | 2 | 54 | 42 | 106 | None |
| `unitary`, 2, only "failover with thousands of kept files" | 21410 | eda0e8e3 | 2 | 61 | 43 | 115 | None |
| `unitary`, 2, only "failover with thousands of kept files" | 22000 | eda0e8e3 | 2 | 52 | 41 | 104 | None |
| `unitary`, 6, only "lose a rack" | 41 | 2d402356 | 6 | 77 | 64 | 186 | None |
| `plain`, 30 | 81002 | 2d402356 | 31 | 247 | 210 | 399 | None |
| `unitary`, 45 | 41 | 2d402356 | 46 | 459 | 362 | 999 | None |
| `unitary`, 45 | 21100 | 2d402356 | 46 | 333 | 256 | 817 | None |
| `large`, 20 † | 0 | 924e0724 | 21 | 185 | 143 | 391 | None |
| `false-losses`, 16 | 1 | 924e0724 | 16 | 340 | 281 | 661 | None |
| `sweeps`, 6 | 82200 | 924e0724 | 7 | 115 | 83 | 280 | None |
| `hostile`, 6 † | 4500 | 924e0724 | 7 | 282 | 240 | 173 | None |
| `own-sizes`, 8 † | 4501 | 924e0724 | 9 | 59 | 44 | 81 | None |
| `old`, 3 † | 4502 | 924e0724 | 4 | 177 | 140 | 253 | None |
| `plain`, 6 † | 4503 | 0cf2ff3d | 7 | 54 | 49 | 86 | None |
| `unitary`, 6 † | 4504 | 0cf2ff3d | 7 | 73 | 57 | 144 | None |
| `sweeps`, 6 | 82200 | 0cf2ff3d | 7 | 130 | 103 | 320 | None |
| `own-sizes`, 8 † | 4505 | 0cf2ff3d | 9 | 166 | 138 | 309 | None |
| `false-losses`, 3 † | 4506 | 0cf2ff3d | 3 | 33 | 27 | 85 | None |
| `hostile`, 2 † | 4507 | 0cf2ff3d | 3 | 94 | 80 | 72 | None |
| `unitary`, 6, only "lose a rack" | 41 | 0cf2ff3d | 6 | 78 | 57 | 196 | None |
| All 31 | | | 493 | 6,620 | 5,370 | 10,804 | |

**No result or checkpoint differed from the reference.** One cluster failed, and one nearly did.

| | What happened | Since then |
|---|---|---|
| af | With the workers cut off from each other, a large run was twice moved across the cut, and got no further in 120 s. The campaign ended there, after 10 of its 20 faults. The checker's 16 other lines are about the 8 runs that were under way | [Fixed](../bugs/links/a-run-was-moved-across-a-cut-again-and-again.md) in 924e0724, where the seed was run once more, and passed. That says little of the fix: this time the run got on at once, and the fault was over in 8 s |
| No breach | In seed 41 with 45 faults, a coordinator with a corrupt disk took 117 s to vote again, of the 120 s that are allowed | [The likely cause](../bugs/operating/a-flipped-length-took-minutes.md) is fixed in 0cf2ff3d. Reading an etcd log with one flipped bit in a length took 56 s of CPU, and takes 0.3 s. The cluster's own damaged log was not kept, and the seed was not run again |

**Not run:** the line of 500 faults (seeds 0 to 9), and `unitary` with 45 faults for seeds 21101, 21301, 21401, 21410, 22000, 22104, 71011 and 71012. That is 860 of the 1,227 faults that `make faults` asks for.
Only the lines that name 0cf2ff3d ran on it.

## At 60ad095e

| Seed | Faults | Calls | Runs | Results compared | States compared | Checkpoints loaded / compared | Breaches |
|---|---|---|---|---|---|---|---|
| 950001 | 55 | 19,068 | 338 | 240 | 44 | 752 / 86 | None |
| 950002 | 54 | 19,055 | 400 | 271 | 49 | 942 / 92 | One wait |
| 950003 | 5, of kinds that were added | 6,322 | 66 | 45 | 8 | 186 / 21 | 29 lines of P11 |
| 950004 | 8 | 1,977 | 41 | 29 | 5 | 93 / 23 | None |
| All 4 | 122 | 46,422 | 845 | 585 | 106 | 1,973 / 222 | |

**No result, state or checkpoint differed from the reference.** The first two had all 109 kinds of fault. The added kinds were a backup put back, folders copied back under running nodes, two broken links,
two full disks of coordinators, and delayed packets of clients. They are not in the repository.

- In 950002 a `result --wait --save-state` took over 150 s, while its run was computed again after both copies were damaged. The run ended rightly. Other checks crowded its cores, and 950004 repeated four of its faults without that and passed. That this was the cause is not proven.
- Of the 29 lines, 25 are dead checkpoints that a restored store keeps, as the guide says. The other 4 are [a deleted run's files](../bugs/backups/a-deleted-run-stayed-after-a-restore.md).

Scripts then checked what the record cannot: 113 circuits against state vectors, 69 points of sweeps, 40 noisy or dynamic circuits, 3,691 error bars, floods, hostile circuits, interrupts and an upgrade. They found
[late checkpoints under a starved leader](../bugs/checkpoints/a-paused-leader-missed-unsaved-work.md) and [unequal shares](../bugs/sharing/one-node-runs-keep-more-than-their-share.md).
A run of 1,500 qubits and 3 million gates on 96 nodes, but at bond 8, had the reference's bits after four kills and a pause. Those nodes shared six cores, and its status said `running` with no progress for up to 45 s, where P35 allows 15. That was not followed up.

**Not checked:** P50, syncs that are missing, P72 at its real size, and parts of P8, P29, P49, P59, P63 and P64.

## At f7b687a4

Each cluster had three cores, of which the host took up to half. A status took 0.6 to 0.9 s.

| Seed | Faults | Calls | Runs | Results compared | States compared | Checkpoints loaded / compared | Breaches |
|---|---|---|---|---|---|---|---|
| 960001 | 37 | 13,352 | 220 | 152 | 25 | 457 / 78 | P37 |
| 960002 | 36 | 11,975 | 155 | 114 | 21 | 300 / 81 | None |
| 960003 | 36 | 10,176 | 188 | 127 | 25 | 414 / 81 | P34, and a false alarm |
| 960005, only pauses | 9 | 2,029 | 31 | 24 | 4 | 79 / 30 | One submission |
| 960009, only cuts | 6 | 538 | 13 | 10 | 0 | 16 / 3 | None |
| All 5 | 124 | 38,070 | 607 | 427 | 75 | 1,266 / 273 | |

**No result, state or checkpoint differed from the reference.** The first three had all 109 kinds of fault. Three limits of time were missed. We put them down to [a starved leader](../bugs/clients/a-starved-leader-answers-too-late.md), which is not proven.

- A submission was confirmed 38 s after coordinators had been killed again and again, where P37 allows 30. It took 22 s to get a leader.
- Status said `running` 4.0 s after a machine was cut off, where P34 allows 3.5. Six more cuts did not repeat it.
- A submission of 1.38 million gates was not confirmed in 150 s and five changes of leader, and was committed after its caller had given up. The 28 lines about its files followed from that. Seed 960007, which was stopped early, had the same.

The false alarm is a race in the audit, which declared the machine `odd` before its node had started, and rightly got 404. In 960001 the leader also changed 46 s after the last fault; nobody looked into that.
The promises that no record can check were not checked again. The last fixes of drains, of `machine gone`, of a guard's list of names and of the compiler's lifeline came after this audit.

## The tests on crowded cores

The whole suite ran again and again while the last fixes went in, on cores that had several times their load, and of which the host took up to half. Its failures:

| Test | Cause |
|---|---|
| `test_five_members_with_two_laggards_and_two_bad_disks` | [Fixed](../bugs/tests/guards-were-too-slow-on-crowded-cores.md) |
| `test_large_commits_and_reads`, and the test after it | [Fixed](../bugs/tests/a-commit-of-many-keys-timed-out.md) |
| `test_a_cluster_of_the_first_release_is_taken_over[etcd]` | Another checkout used its fixed addresses, as the lock went by `TMPDIR`. It no longer does. Once it also timed out at its start, with seven tests on three cores; those logs were lost |
| `test_every_field_of[start_states]`, once | [Fixed](../bugs/tests/a-request-killed-its-own-child.md) |
| `test_growing_draining_and_rebooting_cost_no_work`, once | The leader kept moving the run off one machine or another, so all three never worked at once. So it does with machines that get under a quarter of a core, as these most likely did: that run of the suite took 43 minutes for the usual 8. Nothing was changed |

## From 581b2892 to aa383eaf

These came after the redesign of saved data: tags, taking back, third copies, drains, notice, backups and revocations. The audit gained 24 kinds of fault, 16 checks and 25 lies for them,
and [some of its checks changed](fault-test-changes.md#the-audit-of-the-new-faults). Each cluster had three cores on a host of 32 whose load was 60 to 280, and the host stood still for over 2 s 11 times.

| Seed | Commit | Faults | Calls | Runs | Results compared | States compared | Checkpoints loaded / compared | Breaches |
|---|---|---|---|---|---|---|---|---|
| 4201002 | 581b2892 | 9 | 7,410 | 186 | 141 | 37 | 228 / 5 | None |
| 4201003 | 880c7fd0 | 15 | 14,490 | 480 | 332 | 62 | 876 / 14 | P87; two false alarms |
| 4202001 | b4e63d97 | 36 | 17,519 | 535 | 364 | 62 | 924 / 99 | A false alarm |
| 4202002 | b4e63d97 | 33 | 18,615 | 618 | 419 | 74 | 1,022 / 88 | A false alarm |
| 4202003 | b4e63d97 | 33 | 19,662 | 607 | 426 | 70 | 902 / 112 | P87 |
| 4202004 | b4e63d97 | 23 | 25,355 | 419 | 280 | 37 | 591 / 98 | Cut short by a wrong fault; two false alarms |
| 4203001 | e461e7eb | 8 | 6,615 | 225 | 144 | 28 | 394 / 36 | None |
| 4203002 | e461e7eb | 16 | 15,305 | 151 | 104 | 12 | 245 / 37 | Cut short by a wrong fault |
| 4203003 | e461e7eb | 13 | 11,369 | 287 | 191 | 44 | 461 / 39 | None |
| 4204001 | aa383eaf | 16 | 7,911 | 192 | 131 | 21 | 297 / 20 | None |
| 4204002 | aa383eaf | 7 | 7,573 | 238 | 160 | 36 | 374 / 18 | None |
| All 11 | | 209 | 151,824 | 3,938 | 2,692 | 483 | 6,314 / 566 | |

**No result, state or checkpoint differed from the reference, nothing saved was lost, and no limit of time was missed but under the wrong fault below.** They had all 133 kinds of fault, though not at one commit.
The new checks sought 14,759 files of machines that had left, and 15,782 that an older store had to leave alone.
They read 14 backups, and saw 7 runs get back what had been written off. All 71 lies were caught in the record of 4203001.

| Breach | Whose | What it was |
|---|---|---|
| P87, in 4201003 and 4202003 | The system's, and fixed | A disk was drained and taken out, and its machine was served on a new one. When the old disk came back, that earlier `machine serve` removed its `DRAINED`, and copies counted there. Whoever had seen the file and wiped the disk would have lost a copy. The fault has passed since |
| P22, in 4202001, 4202002 and 4202004 | The checker's | The first of three shots named the job's arithmetic, and the job of one shot that it was held against named a part of that. All numbers were equal |
| P2, in 4201003 and 4202004 | The checker's | The audit reported the checkpoints that it had itself moved away, and in 4201003 also two that it had wiped before the date of its fault |
| P45 and P51, in 4202004 and 4203002 | The fault's | It killed a second coordinator while the first was still a learner, and kept it off. The store rightly waited, and said for whom. So those two have no last look at the disks, and no `verify` |

A coordinator that was killed for 6 s had no vote for 9 s or more after its start, on these cores. A second death in that time stops the store until one returns. That is by design, but two deaths within 20 s are enough.

**Not checked:** `--new-arithmetic` and the migration, as the audit has one release; permits, the parser's confinement and the port (P90 to P92); SQLite; leftovers that go by age or on a full disk;
a store that stays restored, or has other voters; notice to every machine at once; the 5 s of P78.

## At 7c7fb2f7

This repeats the audit on fresh seeds after the last changes to the protocol and the kernel, with no check changed. The 37 kinds of fault were chosen with `--kind`:
drains, notice, `machine gone`, taking back, backups, older stores, and kills of nodes and leaders. Two clusters ran at a time, on six cores each, on a host whose load was 30 to 75 when looked at.

| Seed | Faults | Calls | Runs | Results compared | States compared | Checkpoints loaded / compared | Breaches |
|---|---|---|---|---|---|---|---|
| 4205001 | 15 | 10,193 | 341 | 243 | 50 | 462 / 98 | None |
| 4205002 | 15 | 9,363 | 289 | 217 | 45 | 439 / 107 | None |
| 4205003 | 9 | 6,854 | 199 | 142 | 37 | 244 / 81 | None |
| 4205004 | 8 | 7,021 | 217 | 165 | 34 | 296 / 89 | None |
| All 4 | 47 | 33,431 | 1,046 | 767 | 166 | 1,441 / 375 | |

**None of the 55 checks found a breach.** Each campaign ended by itself, with its last look at the disks, and `verify` passed.
The checks sought 8,109 files of machines that had left, and 2,635 that an older store had to leave alone. They read 8 backups, and saw 6 runs get back what had been written off.

**Not checked:** the other 96 kinds of fault, among them the cuts, the pauses and the full or slow disks, except for three that "several at once" drew (a failing disk, an old disk and a cut);
`--truncation compensated`, which no job of the audit uses;
and the case that f606dced fixed, a ladder that takes back its readings under another release. No lies were forged. What the entry above left unchecked still is.

## From c01cffe7 on

These came after the work on deaths, setting aside, the leader, long gates and weaving. The audit gained seven jobs and nine kinds of fault: compiling machines that are killed or paused, followers' full disks,
and long gates that are cancelled, suspended or drained, some with a kill. No check changed. Two clusters ran at a time, on three cores each. The first four shared those with other tests, and the third and fourth shared one core.
From 9710718b on, `src/` changed only in the check of a new data folder. The last seed has that change, and ran alone on six cores.

| Seed | Commit | Faults | Calls | Runs | Results compared | States compared | Checkpoints loaded / compared | Breaches |
|---|---|---|---|---|---|---|---|---|
| 5301001 | c01cffe7 | 14 | 8,666 | 255 | 180 | 37 | 306 / 59 | None |
| 5301002 | c01cffe7 | 17 | 8,009 | 162 | 109 | 24 | 231 / 54 | None |
| 5302001 | 5bb01653 | 15 | 13,916 | 322 | 247 | 55 | 561 / 36 | P37 |
| 5302002 | 5bb01653 | 16 | 7,555 | 207 | 147 | 25 | 306 / 27 | None |
| 5303001 † | 9710718b | 14 | 5,562 | 93 | 60 | 9 | 692 / 32 | None |
| 5304001 | 9710718b | 13 | 6,685 | 126 | 88 | 23 | 243 / 21 | None |
| 5304002 | 9710718b | 12 | 5,467 | 157 | 106 | 26 | 199 / 22 | None |
| 5305001 | affcc822 | 10 | 4,020 | 95 | 72 | 13 | 111 / 18 | None |
| 5305002 | affcc822 | 9 | 3,166 | 71 | 46 | 15 | 63 / 18 | P78 |
| 5306001 | 75f1543f | 4 | 3,351 | 79 | 54 | 15 | 76 / 15 | None |
| All 10 | | 124 | 66,397 | 1,567 | 1,109 | 242 | 2,788 / 302 | |

† No job has sites that are too large to be retained, so this one ran a copy of the package in which that is any site over 16 KiB.

**No result, state or checkpoint differed from the reference, nothing saved was lost, and no healthy run was failed or set aside.**
Of the results, 23 were of a woven grid with a series, 21 had fans, 19 a cone for each term, 16 compensated truncation, and 6 gates of seconds.
22 were ladders with over 200 points, and 9 had a packed program. The witness stood still for over 2 s 21 times, and each counts as a fault.

**In 5302001 a `bondchain submit` of a sweep took 40 s, where P37 allows 30.** No machine was harmed just then. The leader meanwhile confirmed the same sweep over HTTP in 5.8 s, and others in under 5 s.
The command compiles on the caller's cores, which other tests then crowded: `result --save-state` took 34 to 48 s too. That this was the cause is not proven. `reference` of that sweep takes 3.0 and 4.3 s of CPU, and 2.6 and 3.0 s with 24e3b521.

**In 5305002 the leader resigned 26 s after every disk had been full, and that is open.** It said that its disk was out of order, and another led 0.2 s later.
A disk counts as failed for 30 s after its last error, and a leader resigns once another machine's has counted as working for two grace periods. So it resigns if another disk's last error came earlier than its own, though its own has long been well.
The times fit that, but no test has repeated it. Both rules are the same in 4ec22c71.

Reading the code and the changed tests found two bugs, and both are fixed.

| Promise | What happened | Test |
|---|---|---|
| P114 | If a follower's child crashed, lacked memory or ran out of time, the leader passed that on as the upload's fault. It now compiles such an upload itself, so one that is really at fault may take twice `compile_s` | `test_no_trouble_of_a_followers_child_refuses_a_good_circuit` |
| P49 | A run that fills its node unseen had no verdict after 20 attempts, where 12 used to do | `test_a_run_that_alone_runs_out_of_memory_at_one_gate_on_every_machine_is_set_aside` |

Folders of 24e3b521 were opened with the same `run --dir`. Finished ones with a grid, a grid's series, all-pairs layers and a sum with a light cone gave their old digests.
The first two were also killed midway. They paused for `--new-arithmetic`, went on from their checkpoints, and ended within 3e-6 of the old release. As they go on, they first show the pause's reason and warning once more.

**Not checked:** 46 of the 146 kinds of fault; gates of minutes and sites of gigabytes on real processes; how soon a long gate stops; and lies forged into these records.
The reference compiles as the cluster does, so this says nothing of whether weaving, fans or cones keep a circuit's meaning.

## Lenders, kept states and estimates

The audit gained four jobs, the check `lenders_cost_no_restart`, and eleven kinds of fault. Lenders are killed, paused and cut off in seven phases of a loan. A kept state is deleted, extended,
drained, or loses a disk or its leader, while it is being copied. An estimate is accepted, and a drained machine serves again after it was called gone.
Two clusters ran at a time, on three cores each, which other tests also used. The commit is the one of the main line that a run was built on.
After 7829a695, `src/` changed only in how a drain ends. The last seed has that change and three faults of drains and `machine gone`, and ran alone on six cores.

| Seed | Commit | Faults | Calls | Runs | Results compared | States compared | Checkpoints loaded / compared | Breaches |
|---|---|---|---|---|---|---|---|---|
| 6301001 | d3b992d5 | 14 | 6,369 | 185 | 144 | 54 | 278 / 25 | P124 |
| 6302004 | d3b992d5 | 3 | 8,921 | 167 | 102 | 38 | 89 / 8 | None |
| 6303001 | d3b992d5 | 8 | 7,020 | 211 | 173 | 56 | 271 / 16 | None |
| 6304002 | 08fdb659 | 22 | 10,863 | 273 | 215 | 75 | 412 / 13 | P124 |
| 6305002 | 8e175efb | 23 | 15,498 | 319 | 245 | 81 | 471 / 10 | None |
| 6306001 | 8e175efb | 24 | 14,521 | 379 | 302 | 95 | 506 / 10 | None |
| 6307002 | 8507f374 | 3 | 7,590 | 160 | 92 | 28 | 71 / 24 | None |
| 6308001 | 8507f374 | 15 | 7,985 | 160 | 125 | 37 | 257 / 11 | P33 |
| 6309002 | 7829a695 | 11 | 6,006 | 156 | 109 | 42 | 163 / 13 | None |
| 6310001 | e0a459e9 | 3 | 3,756 | 110 | 90 | 26 | 120 / 8 | None |
| All 10 | | 126 | 88,529 | 2,120 | 1,597 | 532 | 2,638 / 138 | |

**No result, state or checkpoint differed from the reference, and nothing saved was lost,** but for files of which a fault had taken every copy.
Seven of the faults harmed 49 lenders, seven in each phase. Their runs had 3,400 parts lent, and no lender cost them a restart. A restart that was forged into the record of 6303001 was caught.

**In 6301001 and 6304002 a repeated `submit --after first.json --key` was refused, once the first run had been deleted.** The cluster would have confirmed it, but the client first asked that run for its result, only to check it.
That is fixed: `test_a_command_that_gives_more_steps_is_repeated_after_the_first_run_is_deleted`. With `--after run:ID` a repeat is still refused then, since the settings come from that run. No second run is made.

**In 6308001 a follower called a run `paused` that has no pause in its history. The status was true, and the check is too narrow.** The leader was killed 0.2 s after a fault that had killed the one before it,
whose store member was still catching up. So the store had no quorum for about 14 s. The status said that no coordinator led, and the run's count of gates was the same 15 s later.
`followers_do_not_invent_pauses` excuses that only in the two kinds of fault that take the quorum by themselves. It was not changed, and the seed was not run again, so this alarm can come back.

Seed 6302002 was a first try of the new faults, and was stopped. In 60 s it met no lender in a step, because the marathon took the idle nodes for its ranges. The marathon is now suspended with the other runs.

By hand, on one host, nothing was lost when the first run or its heir was deleted and pruned, or a key was used with another state or bra. An heir whose result and state were damaged was computed again, to the same bits,
after the first run had been deleted. Strangers and the operator were refused a state. One message misleads: if every shard of a kept state has been removed from the disks, a job that starts from it fails after 153 s
with "the circuit could not be saved on enough machines".

docs/promises.md was held against the guarantees of 08fdb659, which it has taken in, and against its own earlier text. Two promises had become narrower, and are restored: P36 covers every single fault, and P92 whoever takes the port.

**Not checked:** 49 of the 157 kinds of fault, and all but 14 since 7829a695. No fault says `machine serve` and then `machine gone` of a drained machine, which is the case of the last change.
Nor were lenders on a full cluster, lenders that hang or answer wrongly, lent dense gates, `--precision mixed`, or the older lies of `--doctor`.
