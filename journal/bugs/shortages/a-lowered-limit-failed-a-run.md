# A limit that was lowered for a while failed a run

**How it showed.** A node's address space was limited under a running job. Within a few attempts the job was failed with "the bonds have outgrown the memory", though it fitted before and after.

**Found by.** A reading of [our own records](what-was-no-bug.md).

**Cause.** The limit of the moment counted as the node's size.

**Fix.** A node notes its `ulimit -v` and its control group's limit as each job first comes to it (`FirstLimits` in `system/memory.py`). While either is lower, a refusal counts as one that other programs have caused.
The run spreads, pauses and tries again, and its status says why.

Going by the limits with which the node started would also cover a job that is submitted during the shortage. But an operator who shrinks a running node for good would then never get a verdict on any later job,
which "outgrows the memory" in `tests/faults/scenes/test_blame.py` requires. Such a job has at no time fitted the cluster.
The leader could compare the sizes that nodes report, but those are up to half a second old when a job begins.

**Test.** `test_a_limit_that_is_lowered_is_not_held_against_the_jobs_that_came_before`. On real processes, commit 7a6028b3 failed such a run in its second attempt. It now ends once the limit is lifted.

**Cost.** If the limit stays low, a job that was under way and no longer fits pauses until it is cancelled or the node is restarted. A node that restarts under a lowered control group takes that as its size.
