# Fault tests that changed with the file `DRAINED`, and with notice

The rule changed: [only a disk in sight is drained, and says so itself](../saving/drained-disks.md). Tests that asked the deleted modules for a verdict now look at the disk and at `machine list`.
No seed, limit or timing of a test that stays was changed. Unless a row names another file, the test is in `tests/simulation/files/test_draining.py`.

| Test | Change | Why it is as strict |
|---|---|---|
| `test_a_machine_that_is_off_may_be_wiped_unless_the_store_is_behind`, `test_so_may_machines_that_the_leader_has_seen_before_they_were_switched_off` | Removed | They called an unseen disk drained. `test_a_machine_stays_drained_under_a_new_leader_…` now requires that it is not |
| `test_what_a_run_has_saved_since_the_backup_keeps_its_machine_from_being_wiped` | Now `…_is_moved_too` | It required a refusal. Now two machines are drained and wiped, and each file of the newer store must still be on two disks |
| `test_the_holders_of_a_newer_run_stay_…`, `test_even_those_that_the_backup_never_knew_…`, `test_a_mount_point_that_the_backup_never_knew_…`, `test_without_the_note_…` | One test, `test_the_disks_of_a_newer_run_do_not_say_drained_…`, with no note and no mark to help | A disk that is off is never drained. **A bare mount point may now be,** also in the cases that were refused. The disk itself must say so only once the run is on two others |
| `test_so_may_one_whose_disk_is_new_or_not_mounted`, `test_and_a_new_disk_until_the_operator_says_that_it_is_new` | `test_so_may_a_new_disk_once_every_saved_file_has_its_copies`, `test_a_holder_whose_disk_is_not_mounted_…` | A blank folder goes by whether a saved file lacks a copy, under any store. Its file `DRAINED` says nothing of the disk that may belong there |
| `test_a_machine_stays_drained_under_a_new_leader_though_another_has_left` | No longer expected to fail. The drained machine is in sight | One that is off keeps its file, and is `drained` again once it is up |
| `test_a_dead_machine_can_be_replaced_without_the_note` | Now `…_under_its_name` | The note is no longer read for this. The rest is the same |
| `test_renamed_machines.py`: the tests of a disk that is off, silent or blank | The machine is switched on before its drain must end. Each obstacle has its own message. COPIES is not checked while it is silent | They required that it is not drained meanwhile, and still do. A silent machine has no listing to count from |
| The same file: `test_a_copy_on_another_drained_machine_…[not mounted]` | The blank folder starts 5 s after the holders go off | For 2.5 s the leader takes them to be there, and the mount point could get the file. Its real disk already has it |
| The same file: `test_a_machine_that_has_left_stays_drained_…` | Now `test_a_machine_stays_drained_…`, for a disk in sight | Off or blank, it must not be called drained |
| The same file: `declare`, and the check after a drain | `serving` waits until the file is removed. Two serving disks must hold each file, whomever the ledger names | A drain no longer waits for the ledger to name the new holders of a renamed folder's files |
| `test_absent_disks.py`: `test_machines_that_no_longer_share_a_folder_are_two_again` | Only the case that was expected to fail is left | The other followed advice that is no longer needed |
| `test_stalls.py`, `test_reasons.py` | `only_keep_files("n0")` in place of `leave()` | They wanted a machine that keeps copies and does not compute. One that leaves now gets no copies |
| `promises/ending.py` | `DRAINED` may stay on a machine that is declared `draining` | On any other it is still a breach |
| `harm/faults.py` | After the healing, an operator ends a drain that an old or damaged disk has revived | Such a disk must stay drained until then. It is done only in seeds with such a fault |
| `tests/cli/test_operate.py`: `…_runs_that_the_store_does_not_know_is_not_drained[a backup]` | It requires files left and no `DRAINED`, in place of an error | The drain now waits to move those runs, and has nowhere to put them |
| `tests/audit/faults/operators.py` | A machine that is called drained must have the file | Added |
