# A deleted job was confirmed without its files

**Found** by a model, in an independent test of the operator's tools. A finished job was deleted, and an earlier backup restored. Repeating its submission was confirmed with no copy
of the circuit, and no result came, even after `resume --recompute`.

**Cause.** A repeat was confirmed from the ledger alone. Its upload was used only if the ledger had given the inputs up, and files that are merely missing never are.

**Fix.** The upload of a repeat is one more source for the usual repair, whatever the job's phase. The service confirms once the disks list enough copies (`service/mending.py`). Only holders that are
all off are taken on trust. If the job is done in a backup, and its holders answer and have none of its readings, the repeat also does what `resume --recompute` does. That can be taken back.

The other option was to put the job back into `staging`. But a new leader knows of no file for a moment, so a repeat through a failover would have reopened a finished job.

**Tests.** `test_a_job_deleted_since_the_backup_is_computed_if_it_is_submitted_again` in `tests/cli/test_store.py`, and `test_a_repeated_submission_replaces_a_missing_circuit` in the simulator.

**Cost.** A repeat that comes before the disks are listed is compiled again, and waits for the list or for new copies. Until such a job is submitted or deleted again, it still holds up a drain:
its missing files look like those of a disk that is not mounted.
