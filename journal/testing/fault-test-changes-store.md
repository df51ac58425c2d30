# Tests of the store that were changed with backups by keys

| Test | Change | Why, and what is as strict |
|---|---|---|
| `test_nor_is_it_erased_for_a_backup_that_lacks_only_its_last_half_second` (`test_origin.py`), an expected failure | Replaced by `test_one_that_differs_only_by_its_last_half_second_is_set_aside_each_time_and_never_replaced` | It wanted the member to stay out, which [would stop ordinary restarts](../bugs/disks/a-backup-of-the-last-second.md). What matters is that the disk is not lost. The new test sets it aside twice, and finds the last commit in both. `test_but_it_is_set_aside_and_can_be_put_back` serves from it again |
| `test_a_flipped_bit_in_the_log_does_not_bring_a_revoked_token_back` (`test_store_trouble.py`) | "No loss to accept" is asked once the cluster is down | On a running cluster the command is now refused, which the test also checks |
| `test_versions_that_lose_data_are_refused` (`test_process.py`) | 3.5.3 is refused | etcd asks for 3.5.6 |
| `test_something_can_be_deleted_from_a_store_whose_disks_are_full` | Renamed to `..._when_another_program_has_filled_the_disks`, with the same workload. It is strict, and expects only the one failure | Any failed subprocess passed for the known issue, even one that could not mount its disk. Nodes no longer fill a disk in that way, which the new `test_the_files_of_runs_leave_etcd_room_to_go_on` shows |
