# Reproductions of old bugs that no longer fit

The bugs of b0c0a14 were each shown by a script on real processes, and were fixed in 0.2. After the redesign for 0.3 we ran again the scripts for lost data, for
wrong circuits and for security, to see that it had brought none back. It had not, and [the others followed](release-campaign.md#the-reproductions-of-old-bugs). The scripts are not part of this repository, so the tables name tests that are.

## Those that cannot pass unchanged

| Bug | Why not | What an adapted copy showed | A test that is as strict |
|---|---|---|---|
| Shots ignore the bound on unsaved work | It takes only a whole batch for saved. The fix gave a long batch checkpoints of its own | With a bound of 10 s, saves were at most 2.6 s apart, and a kill of the node lost no gate that status had shown 2 s before | `test_long_members_keep_to_the_bound_on_unsaved_work` in `tests/simulation/test_lists.py` |
| Long readings take turns for ever | It takes the id from `submit` for a short one, which is now `r3-kqxwbd` | With full ids, both runs were done 34 s after the kill | "take turns" in `tests/simulation/test_blame.py` |
| A checkpoint is given up for being out of reach | It seeks the circuit in the folder `r1`, which is now `r1-kqxwbd` | With both holders of a shard off for over three grace periods, the run never went back behind its saved gate | `test_both_copies_stay_unreachable_and_the_run_waits_for_them` in `tests/faults/scenes/test_racks.py` |
| A copy that cannot be read counts for ever | It demands two copies of a result, and there are three | All three were readable again within two rounds of checking. The result was served after both other disks were erased | `test_one_that_cannot_be_read_is_made_again_within_two_rounds_of_checking` in `tests/simulation/files/test_third_copies.py`. It fails if a read error is not taken for damage |
| An upgrade strands the begun runs of 0.1 | It wants the old folder refused, or the run going on unasked. Now every old folder opens, and arithmetic never changes unasked | The run stays paused, and should: 0.1 reads its series in the middle of steps. Its seven points and its checkpoint at gate index 169,318 can both be fetched | `check_begun_runs` in `tests/release/test_upgrade.py`, on the same folder. `tests/release/test_run_folders.py` has the old runs that do go on, with the reference's bits |

One half of that last bug is back by design: once the store is migrated, 0.1 cannot open it. The way back is [a copy made beforehand](../../docs/operating/upgrading.md#switch-back).

## Those that pass, but might do so for the wrong reason

| Bug | The doubt | What a stricter copy showed | A test that is as strict |
|---|---|---|---|
| Two names on one host | A third copy of the circuit and the result would hide two on one host | With kept states, which have two copies, no file was on one host alone, and losing that host lost nothing | `test_two_names_for_one_host_or_folder_hold_only_one_copy` in `tests/simulation/files/test_absent_disks.py` |
| A guest names files anywhere | The guest's own node checks its report, and might never send the lie | With that check removed, 799 forged reports wrote and removed nothing | `test_no_machine_is_told_to_fetch_a_name_that_a_node_has_made_up` in `tests/simulation/files/test_bad_files.py`, and `test_no_name_leads_out_of_the_folder_or_to_another_file` in `tests/runtime/test_disk.py` |
| A revoked guest stays in | It fetches with no permit, which fails for any guest | From a node that asks for no permit, the guest fetched a circuit before its certificate was revoked, and nothing afterwards | `test_a_node_serves_no_revoked_machine_and_no_guest_that_the_leader_has_not_sent` in `tests/service/test_revocation.py` |

The scripts of a guest's report that crashes the leader, and of gaps in the parser's confinement, would also pass if their stand-in failed to start. We saw that both start and make their attempt.
