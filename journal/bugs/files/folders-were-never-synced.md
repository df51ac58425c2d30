# New folders were never synced

**How it showed.** A trace of system calls: nothing synced the parents of `DIR`, `DIR/keys`, `DIR/coordinator` and `DIR/machines`, nor `--out`. No power was cut to show a loss.
By reading, a file whose folder had failed to sync was also listed later, after a second sync that may succeed with nothing left to write.

**Found by.** The outside review of b0c0a14.

**Cause.** Those folders were made by a plain `mkdir`.

**Fix.** `make_folder` syncs the parent of each folder that it makes. A file whose folder fails to sync is set aside. Taking it back renames it, so the next sync has something to write.

**Tests.** `test_the_folder_and_its_keys_are_made_durable`, and `test_a_file_whose_folder_failed_to_sync_is_no_copy_until_it_has_been_renamed_again`.

**Cost.** A few syncs at a cluster's first start.
