# The last checks of release 0.3

These ran after nearly all the fixes to 7a6028b3. They shared 32 cores with each other and with independent tests, at a load of 60 to 200. So times say little, and no check had the host to itself.
**None showed lost data or a wrong result.** Small fixes went on meanwhile, so each row names its commit. The kernel and the readout did not change after 92fbefec.

| Check | Commit | What ran | Failures |
|---|---|---|---|
| `make audit`, in two parts | 92fbefec | All 163 kinds of fault, once each: 112,126 calls, 1,961 results compared, 3,062 checkpoints and 223 restarts | [Nine breaches](#the-audit). Two came from one bug of status, which is fixed |
| The fault campaign, seed 77100 | 92fbefec | 62 of 120 faults, on two clusters that shared six cores | Both gave up on [a starved leader](release-campaign.md). No job was read in stretches, so the load got one |
| ... again | 0adbd454 | 102 faults, on two clusters that shared ten cores: 57,851 calls, 798 results and 789 checkpoints | One false alarm: a shard was said to be in one rack with no warning. Status had warned until a third copy lay in another rack, which the history does not record. The check was not changed |
| [Racing clients](record-against-every-promise.md), seed 7711 | 0adbd454 | 48 faults of 16 kinds and 12,229 calls, with the load and checker of an independent test | One: [a repeat was refused](../bugs/clients/a-repeated-submission-is-refused-after-an-extension.md), which has since been fixed |
| New seeds of the simulator | 92fbefec to 0adbd454 | 27,293, of which 7,790 at 0adbd454 | [15](#the-seeds) |
| `make fuzz` | d6eedf42 | Ten minutes in eight processes: 2,150 cases in 36 targets | None |
| `tests/fuzz/written.py` | 87b2e7e7 | 20,000 new files, from seed 7,700,000 on | None |
| `make accuracy`, seed 2000559939 | 92fbefec | 105 runs of 23 cases. The highest ratio of errors was 1.21, for a limit of 1.5 | None |
| `make calibration` | 92fbefec | 820,241 values, of which 342,109 got a bar. Then the search's 5,008 circuits | None: [every bar held](#bars-before-and-after) |
| `make dist` and `make demo` | 269459b8 | Each once, on a fresh clone | None |
| The scripts of the bugs of 7a6028b3 | 92fbefec and 0adbd454 | 153 scripts | [Four, and then three](#the-scripts-of-earlier-bugs) |
| The scripts of the bugs of b0c0a14 | 92fbefec | 131 scripts | [Nine](#the-scripts-of-earlier-bugs). None is a bug that has come back |

**Not run:** the whole of `make faults`, which deals about 1,300 faults; most of the 100,000 seeds that were the aim; and the audit after 92fbefec. One fix to drains came after 0adbd454.

## The audit

The seeds were 7701 and 7702, each on four cores. No check was changed, and no fault was dealt again. None of the nine is a regression since 7a6028b3, though drains have become slower.

| Part | Breach | What happened | Verdict |
|---|---|---|---|
| 1 | `lenders_cost_no_restart` (P119), r200638 | m2-0 owned half of the sites until a layout gave them to m0-0. It was at once named as a lender, and the audit killed it 1.3 s after that layout. A node stays in the plan until all have reported that its sites have arrived, and the busy leader had not yet let it go, so the run restarted. The record does not show whether the sites had arrived | The check takes a node for one without sites from the layout on, and so does the list of nodes in a status. The restart is the safe thing, and `may_go` is as in 7a6028b3. Nothing was changed, so this alarm can come back |
| 2 | `lenders_cost_no_restart` (P119), r148 | The run had been done for over a minute when "damage both copies, of finished runs too" struck it. Its history says `lost`, and the reading was made again | A false alarm, the same as in seed 7404002: the check takes such runs to meet no other fault. It can come back |
| 2 | `gentle_faults_cost_no_rollback` (P39), r481 | "Old disk" killed the sweep's only node, and its owner then suspended it. A status showed it without nodes 3 s before the gentle fault began. It was resumed during that fault, and only then got its `restart` | A false alarm. The check dates the end of an attempt by the first status without nodes after its `layout`, and a run in batches has no such event. It can come back |
| 1 | `reasons_fit_the_faults` (P38), r81 | A sweep's node was leaving, and its checkpoint waited for a copy. Once that was saved, the pause was put down to "no node has anything to do" for 0.6 s, until another node had the batch | A real bug of status, which 7a6028b3 has too. [Fixed](../bugs/hangs-and-status/a-moving-list-was-called-idle.md): `tests/simulation/test_lists.py` |
| 2 | `reasons_fit_the_faults` (P38), r258 | The same, in a list that was suspended and resumed. It was cancelled 0.7 s later | The same bug and fix |

| Breach | What happened | Cause | What became of it |
|---|---|---|---|
| m3 and m2 did not say `DRAINED` in 120 s (at 1265 s) | About 1,500 files were copied in 73 s, and the ledger then named no copy on either disk. After another 48 s at least one still lacked `DRAINED`, and the audit ended the drains | **Not proven,** as the audit did not ask `machine list` meanwhile. Most likely as in the next row: every copy of a cancelled run's reading had been damaged, and one probably lay on m2. Or else reading the copies back took that long | Nothing was changed. The audit should record `machine list` when a drain is late |
| m1 and m3 did not say `DRAINED` in 120 s (at 2596 s) | m3 was drained by 2607 s. m1 had 4,482 copies, and repairs went on until about 2600 s. Then it stayed at `it cannot read FILE`, with three files left, until it was taken away | Slow at first, and then stuck as documented. A fault 2,000 s earlier had damaged every copy of three readings of two cancelled runs. P84 keeps those, and nothing makes them again. The drain waits for the operator to give them up, which the audit does not do. Commit 7a6028b3 does the same in the simulator | A false alarm, which can come back. There the drain ends within 2 s once the file is removed or its job deleted. That now has a test, and the manual names both ways |
| s1634 did not say `DRAINED` in 120 s (at 3295 s) | About 2,100 files were copied in 125 s, some in every ten seconds. The ledger still named 50 copies there when the audit ended the drain | Only slow. The cluster had four crowded cores, a deletion took a second, and 81 faults in one seed had left some 30,000 copies. Also, [the limit on spare copies](../bugs/disks/repairs-waited-behind-third-copies.md) has made drains of many small jobs slower since 7a6028b3: 14.0 s for 7.9 s with 1,505 files in the simulator | Nothing was changed but to record that cost. The check's 120 s do not grow with the files, so this can come back in long seeds |
| A run in mixed precision was idle and running for 16 s (at 2504 s) | Its gates stood still for 25 s behind a reading, on a node with one thread that other runs shared while two machines were drained. The reading's share in `long_tasks` grew four times, with at most about 11 s between signs of progress. The run was done 9 s after its gates went on | As in seed 7403006. The leader takes that share for progress, and the check does not read it. So the run was slow, but never did nothing for 15 s. The likely cause of its small share of the core is `give_way` of `mps/kernel/pool.c`, which is as in 7a6028b3 | A false alarm for P35, and no regression. Neither the system nor the check was changed |

## The seeds

They began 770,000 beyond the start of each of 29 families, in a fixed mix.

| Seeds | What happened | What became of it |
|---|---|---|
| 9000000000000770142 | The check wanted a deleted job's files erased, though another store had confirmed them | [The check was wrong](fault-test-changes.md), and the seed is pinned |
| 9000000000000770749, …770773, …770980; 9100000000000770163, …770287, …770355, …770984 | Stores were swapped, and a deleted job's files stayed as strays. The leader had seen work or disks of another store | The manual says that they stay, and the check is stricter than that. Neither was changed, so such seeds go on failing |
| 770961, 4000000000000771176 | The same with no swap: an earlier leader had left work unsaved | [Open](../bugs/backups/a-deleted-job-with-an-unsaved-result-stays.md). It costs only room |
| 100000000000771149, …771218 | The same, with the deletion still unsettled at the end | Probably that bug, with a machine that never came back. They were not traced further |
| 9550000000000770508, …770566 | The only coordinator restarted on a disk that hangs, and the run stood still | Status does name that disk, as a replay of the first showed. The check asks only the run's controller, and there was none. It was not changed |
| 9200000000000770056 | Drains moved sites of gigabytes back and forth. The link was then called very slow, and the run went back to its checkpoint | [Open](../bugs/links/drains-of-large-sites-cost-a-rollback.md) |

## The scripts of earlier bugs

| Bugs of | Script | Outcome |
|---|---|---|
| 7a6028b3 | A renamed shard passes for a state; full disks withhold a deletion | The first is still there. The second showed in one of the two runs. Both are [known issues](../../README.md#known-issues) |
| 7a6028b3 | The partial result of a waiting climb | It sets no scene. Under today's bars, `--trust estimate` ends its climb where the bars do, so no rung is left to wait |
| 7a6028b3 | `accept` gives up what the bars have decided | It sets no scene with its tolerance of 3e-5, probably as today's bars miss that. With 3e-3 it does, and the bug is gone |
| b0c0a14 | A fall back from the newest checkpoint; an unreadable copy | They set no scene, as on 7a6028b3 |
| b0c0a14 | Batches exceed `--max-unsaved`; long readings take turns | They fail as on 7a6028b3. The first counts only whole batches as saved, and the second does not know full ids |
| b0c0a14 | An upgrade strands runs | The run of an early compiler pauses and asks to be submitted again, as the changelog says. It could not be run on 7a6028b3 |
| b0c0a14 | A guest's file names; a revoked guest stays in | They set no scene, as they call a guest by [a name that is now refused](../bugs/security/guests-could-pass-for-each-other.md) |
| b0c0a14 | A commit too large; a cut-off leader stays | On crowded cores, the first missed its 20 s and the second set no scene. Both passed when run again at 0b97b301 |

## Bars before and after

For the 16 hard families. Every bar held, in each family, before and after. The figures of 7a6028b3 are those that it has on record.

| Family | Given a bar at 7a6028b3 | Now | Median bar ÷ error at 7a6028b3 | Now |
|---|---|---|---|---|
| link between unlike leads | 20% | 13% | 93 | 192 |
| moving impurity | 20% | 15% | 992 | 3,151 |
| deep resonant level | 16% | 12% | 1,666 | 4,507 |
| xxz with a weak bond | 72% | 47% | 320 | 1,964 |
| cat in fine steps | 41% | 37% | 384 | 1,010 |
| cat under dimerised hops | 43% | 39% | 169 | 171 |
| ghz in a transverse field | 31% | 10% | 1,951 | 1,158 |
| wide quasiperiodic chain | 71% | 39% | 197 | 1,444 |
| long tilted heisenberg | 78% | 48% | 499 | 3,728 |
| first cx layers | 44% | 33% | 241 | 332 |
| first strong matchgates | 97% | 76% | 282 | 764 |
| first kicks near duality | 30% | 20% | 76 | 131 |
| fine tilted xxz | 64% | 45% | 244 | 1,525 |
| xy in a transverse field | 88% | 62% | 503 | 2,852 |
| kicked ladder | 100% | 78% | 342 | 1,782 |
| all | 53% | 37% | 302 | 1,283 |

## The suite

| Commit | Load | Outcome |
|---|---|---|
| 3790b957 | 60 to 140 | One failure, which was certain: a test of adoption still gave its job no tag |
| 0adbd454 | Up to 140 | One failure by chance, [whose cause was found](tests-that-fail-by-chance.md#a-worker-that-was-just-being-replaced) |

## After CI refused 545cd245

[One test failed there](tests-that-fail-by-chance.md#a-file-of-revocations-that-was-never-written), for a real bug. More independent tests and small fixes followed. The kernel and the readout did not change.

| Check | Commit | Outcome |
|---|---|---|
| [A record against every promise](record-with-restores.md) | 545cd245 | Three waits, and no loss or wrong result. Five breaches of one audit on starved cores were not traced |
| `.ci/run`, beside other tests | 9a7e7325 | The whole suite and the oldest versions passed. On Python 3.15, [one test failed by chance](tests-that-fail-by-chance.md#another-tests-garbage) |
| 8,669 new seeds, from 880,000 beyond the start of each family | c04faaee | Eight failed, each for a run's files that stayed on a disk: 880217, 1880171, 100000000000880251, 6000000000000880554, and 9100000000000880096, …243, …255 and …321. They fail alike on 545cd245, and were not traced |
| The 153 scripts of the bugs of 7a6028b3 | c04faaee | 150 are gone. The renamed shard stays, and the same two set no scene |
| The main run: 1,500 qubits and 3 million gates at cap 96, on 32 idle cores, in turn with 7a6028b3 | c04faaee | 27.0 s (26.9 to 29.2), against 26.5 s (26.1 to 29.6). Those are medians of three |

After c04faaee, drains came to go by the state of etcd's members, and a change to the choice of a machine during a cut was taken back. The other long checks were not run again.
