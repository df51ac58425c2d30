# A backup stranded the state of an extended ladder

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A finished ladder was backed up and then extended, which erased its kept state. After the restore it had none, and `resume --recompute` said "has ended" (P20).

**Cause.** Only an active job could be told to give up files.

**Fix.** A finished one can too. It then goes the way of a finished job whose files are judged lost, so they are taken back if they turn up.

**Test.** `test_a_finished_job_computes_its_missing_files_again`, in `tests/simulation/files/test_recomputing.py`.

**Cost.** The owner has to ask, since missing files may only be on a disk that is late.
