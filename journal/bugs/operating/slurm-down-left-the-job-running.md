# `slurm down` left the job running

**This is fixed.**

**How it showed.** With `SQUEUE_PARTITION` set to another partition, it exited with 0.

**Found by.** An independent test of inputs and dependencies, by a model.

**Cause.** Slurm's commands take filters from the environment.

**Fix.** They no longer get `SQUEUE_*`, `SCANCEL_*` or `SINFO_*`, and `squeue` lists hidden partitions too.

**Test.** `test_a_users_filters_do_not_reach_slurms_commands`.

**Cost.** None.
