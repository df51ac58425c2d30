# Fault tests that were changed with the migration

No limit, timing or seed was changed.

| Test | Change | Why, and what is as strict |
|---|---|---|
| `test_the_history_tells_what_an_earlier_version_had_finished` (`simulation/files/test_extensions.py`) | It reads the old store through the migration | The function that it called has moved there. Its second half is now `test_a_job_of_an_earlier_version_that_was_never_done_has_no_finished_form` |
| `test_an_extension_of_an_earlier_version_keeps_the_state_even_if_its_history_is_forgotten`, `test_so_is_one_that_lost_its_circuit_under_an_earlier_release` | Likewise | They assert what they did. The first also asks that the job is done again |
| `test_status_and_refusal_say_that_only_the_earlier_release_can_resume_it` (`test_failed_before_an_upgrade.py`) | Renamed `test_the_refusal_says_what_can_still_be_read`. Status no longer says "switch back" | That advice is gone with the promise behind it. Both refusals are still checked |
| `test_a_backup_from_before_the_upgrade_is_the_same_store` (`test_restored_store.py`) | The old keys pass through the migration | It now gives an old store its id |
| `Cluster.saved` (`faults/cluster.py`) | It skips the version's key | That lies under `ledger/saved/` |
