# Changes to fault tests that came with tags, leftovers and strays

[The design](../saving/harmless-backups.md) changed two promises, P11 and P73, and deleted the code that some tests were about. No limit, timing or seed was changed to make a test pass.

| Test | Change | Why, and what is as strict |
|---|---|---|
| The end of every simulated seed, `promises/ending.py` | Folders that an earlier term has named may stay until all else is in order. Then an operator prunes, and the old check applies in full | P11. What the leader has named itself, working copies and deleted jobs must go before that |
| `scene()` | Its jobs have the empty tag, unless it is asked for full ids. Their files have tags | So that scripted tests can say `r1`. All seeds have full ids |
| The audit's `what_is_dead_leaves_the_disks` | Two inventories: before pruning, no file of a deleted run, no working copy and no upload; after it, the old check | P11. Pruning lets go nothing that the present term has named. A new lie tests the first inventory |
| The callers of `tests/faults` and `tests/audit` | They record the full id as a run's name, and assert that the short one is how it begins | The disks have full ids |
| `test_restored_store.py`: the stories of a power cut before any mark | The power is cut at the job's last commit. The file's five expected failures now pass. The one with a lost note is now the same as the first of these stories | There are no marks or notes to lose |
| There: status says that the store is behind | Removed from two tests | Status counts strays instead, which the test of an ambiguous id checks |
| There: `test_a_lost_note_alone_keeps_no_torn_checkpoint...` | Replaced by `test_a_torn_checkpoint_looks_the_same_and_so_goes_only_a_day_after_its_job` | It demanded the old P11, which could not hold together with P73 |
| There: a note that was ahead once; a commit that never reached the store; four tests of leaps; the wait for a second machine | Removed | They tested the deleted code. That no id is given twice is checked by `test_nor_an_id_that_only_a_machine_which_is_off_knows...`, and at every commit of the seeds with backups |
| There: `test_a_store_that_is_not_behind...` | The disks are synced before the first power cut | A removal that the simulated disk undoes leaves a leftover |
| There: `test_a_backup_from_before_the_upgrade...` | It submits 5 s after the start | A submission no longer waits for the disks' lists, and the test expects a number to be skipped |
| There: `test_marks_do_not_pile_up...` | It waits for a machine's own mark to be ordered | No mark of progress is |
| `test_bad_files.py`: a damaged mark | Two marks on each disk, not three | The same |
| `test_transcripts.py`: a checkpoint out of reach | The three machines come back one at a time | Its lines depended on the order in which they happened to start. It still shows that the run waits, and restarts from that checkpoint |
| The audit's `dead_files` | The file `revocations` may stay | Each machine keeps it for good |
| `tests/protocol/cluster/test_scrubbing.py` | Moved to `test_unneeded.py` | The function has moved |
| `test_mistakes.py`: a restore before any newer mark | Removed | It is now the same as the restore beside it |
| `test_data_folders.py`: ids leap | Removed. Its neighbour checks that a forgotten id is not given again, and is not found | Ids do not leap |
