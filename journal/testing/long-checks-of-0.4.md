# The long checks of release 0.4

They ran within two hours, on a host of 32 cores that other work kept at a load of 150 to 300. Real clusters had nine of those cores, and all else got what was idle.
**None showed lost data or a wrong result.** They found a hang and a waste of time, which are mended. **The campaign and the seeds were not finished.**

| Check | Commit | What ran | Failures |
|---|---|---|---|
| `make audit`, in two parts, seeds 10401 and 10402 | 3ae8bab2 | All 164 kinds of fault: 172,516 calls, and 1,966 results, 556 saved states and 194 checkpoints compared. 5,771 checkpoints were loaded, and runs restarted 434 times | [51 breaches](#the-audit) |
| `make faults` | [Several](#the-campaign) | About 260 of its 1,299 faults | Eight clusters gave up |
| New seeds | [Five](#the-seeds) | 17,413, of the 20,000 that were the aim | 4 |
| `make fuzz` | 3ae8bab2 | Ten minutes in 12 processes: 1,898 cases in 35 targets | None |
| `make accuracy`, seed 1961656871 | 3ae8bab2 | 122 runs. Under a threshold, single precision took the error of `held` from 1.6e-7 to 3.9e-6, where it may add 1e-5 | None |
| `make calibration` | 3ae8bab2 | 820,249 values, the search's 5,015 circuits, 1,180 climbs, readings and sums. No tolerance was met falsely | None |
| The 153 scripts of the bugs of 7a6028b3 | c986a9ab | 138 are gone as they stand | [15](#the-scripts-of-earlier-bugs). None shows a bug that has come back |

## The product's faults

1. **A run stood still for good beside a full disk** (seed 10000001000000000610007). A run that seems to need more memory may use a machine whose disk is sick, if that has the program already.
   The leader looked for the program among the machine's saved inputs, but a node loads only its working copy. So a machine that merely kept the input got sites, could not load, and got them again in each attempt.
   The leader now looks for the working copy. Test: `test_a_machine_whose_full_disk_only_keeps_the_program_is_given_no_sites`.
2. **A climb repeated the same rung up to 16 times** (both seeds of the profile `false-losses`). At its limit it had no bars, and a missing bar counted as the worst that a value can be off.
   Under a tolerance above that, the limit never seemed to be in the way, so it went on lowering a threshold that cut nothing. It now ends. Test: `test_a_climb_that_gets_no_bars_at_its_limit_ends_there_under_any_tolerance`.
3. **A job is failed on a small machine of another arithmetic,** though the others have room (seed 17·10¹⁸ + 68). It keeps the arithmetic of its first node. That stays open, as a known issue with a strict expected failure.
   To move it, its saved work would have to go, or its owner be asked for new arithmetic while its own machines still answer. Neither is a small change.

Eight checks were wrong, and [were replaced](fault-test-changes.md#the-long-checks-of-04).

Two more seeds failed later:

- **Seed 7023 with swinging cuts** met the first fault's sibling. The machine with the full disk had the program, but could not take the checkpoint, and got sites in each attempt although it was put aside for that.
  It now gets none while it is aside, unless the run has really run out of memory. Test: `test_a_run_that_only_seems_to_need_a_machine_that_cannot_load_goes_on_without_it`.
- **Seed 17·10¹⁸ + 700,283** at 37afcbba, one of 9,900. Its run fits nowhere, so it was rightly set aside, but as one heavy gate and after 9 of its 16 tries. The check is right to object.
  The leader took the last node to hold 3 kB when it was killed, where earlier ones had held up to 238 kB. The seed now has another story, so a scripted test is expected to fail. That stays open.

## Who gets the cores

Both harnesses run nodes under `nice`, so that they give way to the leader and to the checker. They also start each machine in a session of its own.
**Where the kernel groups tasks by session (`sched_autogroup_enabled`), `nice` has no effect between sessions.** The leader then gets no more than any node, and the driver shares its part with all else in the caller's session. That may explain the starved leaders of earlier campaigns too.

| Priorities | What happened |
|---|---|
| As the harness leaves them | In 13 minutes, 14 or more of the audit's commands timed out. That audit was stopped, and begun again with the same seeds |
| The driver in its own session, and the nodes' sessions at `nice` 10 | A status took 0.1 s. But a fault of members took 7.5 minutes, and nodes fell silent when other clusters shared their cores |
| The nodes' sessions back at 0 | A status took 0.9 s, and revocations timed out |
| The coordinators' sessions at −7, and seven cores for two audits | A status took 0.3 s |

The audit met the last three in turn. The harnesses were not changed. Run them under `setsid`, with three cores for each cluster and nothing else on those.

## The audit

A short audit of three faults at eaaa547c met only the first and third of these, and its record passes the mended checker but for the third.
The operator who gives up a file, and the naming of an emptied disk, have not yet run on real processes.
Each part took 86 minutes, and 8 more for the references. So on three cores the whole needs over three hours.

| Breaches | Check | Cause |
|---|---|---|
| 14 | `each_site_has_one_owner`, `restarts_use_the_newest_checkpoint` | The checker's. It took a plain run that was given more caps for one of its rungs, which it no longer is. Both records pass the mended check |
| 5 | `no_wrong_refusal` | The checker's: the documented refusal of more caps for a run that is not done. Both records pass the mended check |
| 1 | `checkpoints_are_on_two_disks` | The fault's. It had emptied that coordinator's disk, and not named it |
| 2 | Drains over 120 s | Every copy of a cancelled run's file had been damaged, and the drain waited for the operator. The audit now acts as one. One of these drains was also slow: it copied 2,850 of 3,600 files |
| 1 | The same | Probably only slow. It had 217 files left, and named no obstacle |
| 4 | The same, `what_is_dead_leaves_the_disks`, `results_get_a_third_copy` | **[Mended since](../bugs/operating/a-spare-rung-held-up-a-drain.md).** A fault damaged every copy of readings of an extended climb, which was then done again. A damaged reading of its first rung stayed and held up a drain, and another kept two copies and an unreadable one. That rung was probably no longer needed, and so not made again |
| 1 | The last look of part 2 was cut short, before `verify` | **Not proven.** Both disks of a kept state had been wiped. Their machines were `gone` for 12 s, in which the leader had not come to that finished run, and `machine serve` took the word back. Status then rightly asked for it again, and `result --wait --save-state` waited |
| 1 | `followers_do_not_invent_pauses` | The status was true: a machine had just been killed, and the leader said the same 1.6 s later. The history has no pause for that sweep, nor for 13 s in which it waited for the leader's disk. **Not mended** |
| 12 | `work_resumes_in_time`, `reasons_fit_the_faults`, a revocation that timed out | They fell into the spells above, with starved nodes or a starved leader |
| 10 | `work_resumes_in_time`, `running_means_progress`, a rollback for a very slow link | **Not proven** to be starvation. Three are of one long gate's run, in which a gate's share stood at 7% for 41 s. Five are of runs with a bra, whose readings showed no progress for 15 to 36 s |

## The campaign

| Profile | Seeds | Commit | Cores | Faults | Results | Outcome |
|---|---|---|---|---|---|---|
| `groups` | 0, 1 | 3ae8bab2 | 5 for three clusters | 72 | 157 | No breach |
| `plain` | 0 | 3ae8bab2 | The same | 51 | 289 | No breach |
| `false-losses` | 0, 1 | 3ae8bab2 | The same | 2 of 32 | | Both gave up, for the second fault above |
| ... with the fix | 0 | c986a9ab | 2 | 16 | 306 | No breach |
| `own-sizes` | 0 | c986a9ab | 2 | 26 | 203 | No breach |
| `unitary`, lost racks | 41 | 1c115eb3 | 2 | 6 | 66 | No breach |
| `unitary` | 72001 | 1c115eb3 | 2 | 29 | 180 | No breach |
| `sweeps` | 82200 | 3ae8bab2 | 5 for three | 7 | | Gave up while its nodes were at `nice` 10, and fell silent with no fault |
| ... again | 82200 | 1c115eb3 | 2 | 7 | 118 | No breach |
| `hostile` | 91203 | 3ae8bab2 | 5 for three | 17 of 25 | | Gave up on repairs. A third of the calls got no answer, and the witness was blind most of the time. Not run again |
| `old` | 82000 | 3ae8bab2, 1c115eb3 | 5 for three, then 2 | 4 and 4 of 14 | | Gave up twice, in the failover with thousands of kept files |
| `unitary`, only that failover | 21301 | 1c115eb3 | 2 | 1 of 2 | | Gave up on repairs, though each file that we looked at had three copies. The check needs the status of 700 runs, each within 1 s, and even a follower's refusal took 0.5 s |
| ... on cores of its own | 21301; 21401, 21410, 22000 | d36eedb2; eaaa547c | 3 | 8 | 191 | No breach |
| `old`, on cores of its own | 82000 | eaaa547c | 3 | 14 |  | It bore all its faults. Its checker had not ended in time, so there is no verdict |


**Not run:** `plain` with seeds 1 to 9, 72001 and 81002 (508 faults); the ten seeds of `unitary` with 45 faults (450); three quarters of `own-sizes` (75); and seed 1 of `false-losses` (16).
A cluster needs about 20 s for a fault, and its checker 5 to 15 minutes of one core. So the whole takes about ten hours of three cores.

## The seeds

55 families took turns in a fixed mix. Among them were thresholds, members, groups, bras and large sites. A seed took about 2.5 s of CPU.

| Commit | From so far into each family | Seeds | Failed |
|---|---|---|---|
| 3ae8bab2 | 610,000 | 3,350 | 3 |
| c986a9ab | 620,000 | 3,654 | 0 |
| 1c115eb3 | 630,000 | 3,767 | 0 |
| d36eedb2 | 640,000 | 2,414 | 0 |
| eaaa547c | 650,000 | 4,228 | 1 |

One failure was the hang above. For the other three, and for seeds 17·10¹⁸ + 17 and + 68, the checks were changed.
The change for + 68 was wrong, and [was undone](fault-test-changes.md#the-second-reading-of-all-changes-since-3ae8bab2): it hid the third fault above. All seeds but the first row's ran with it.
The 22 seeds that are named as failing in [the last checks of 0.3](last-checks-of-0.3.md) all pass at 3ae8bab2. But a seed's story changes with the code, so that proves no fix.

## The scripts of earlier bugs

| Scripts | As they stand | Adapted to 0.4 |
|---|---|---|
| J3, and both of J5 | No scene: a run of 0.2 now needs `--keep-program` | Gone |
| J4, J6 | No scene: they take a rung's cap for its name | Gone |
| S10 | No scene: its disks are not formatted, so a blank store takes submissions | Gone, with disks formatted or not |
| A3 | No scene, probably as its run ended too soon | Gone, with more steps |
| A6 | No scene: after a state of cap 3, a local reading is 0.008 from that state's own value | Gone, with `exact_readout` |
| C3, C4, C24 | Refused, as their noise models meet no gate | Gone, with one noisy gate aside |
| J12 | No scene, as in 0.3 | **Still no scene** |
| A18, the renamed shard | There | [No fix is possible](../bugs/clients/served-shards-passed-for-a-saved-state.md), and P99 leaves it out |
| H9, full disks stop the store | There | A known issue, with a strict expected failure |
| R8, an old list's key | There | P71 no longer promises it |

## Again, on the release's code

These got only what was idle on a host that lost most of its cores for long spells. **None was finished.** [The last record](last-record-of-0.4.md) has the audit and the campaign.

| Check | Commit | What ran | Failures |
|---|---|---|---|
| New seeds, from 700,000 into 33 families | 37afcbba | 9,919 | One, 17·10¹⁸ + 700,283: a run that fits nowhere is set aside too early. It is a known issue |
| New seeds, from 800,000 into 35 families | The source of 8829cb53 | 1,565 | None |
| `make fuzz` | The same | About ten minutes in six starved processes, stopped before its summary | One, the generator's: `--target awkward_texts --seed 1382506167` divides 0 by 0, which is rightly refused |
| `make accuracy`, `make calibration` | The same | Stopped before any verdict. [The climbs' part](../readout/climb.md#checks-of-those-changes) ran by itself | |
| The scripts of earlier bugs | | Not run again | |
