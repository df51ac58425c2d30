# Pruning erased what a run was about to adopt

**Found** by an independent test of the operator's tools, by a model. `store prune` just after a restore erased a series' only checkpoints, and 728 of its 815 readings.

**Cause.** It chose all leftovers and strays. But to say that no other store will serve is not to say that this one has no use for them.

**Fix.** `Tidier.prunable` keeps what may be further on than its run, and the further runs of a job, until that job is done or cancelled. It keeps all leftovers of a run whose own files are out of reach. `run --dir` tidies up through the same filter.
Waiting until adoption is idle was rejected, as it is idle too while half a checkpoint is on a machine that is off. So was asking for the run's lineage, which `--new-arithmetic` changes.

**Test.** `tests/simulation/files/test_work_to_adopt.py` and `tests/cli/test_prune.py`.

**Cost.** Leftovers that will never be adopted, such as a list's old checkpoints, stay until their job ends. Those of a failed job stay until it is deleted.
