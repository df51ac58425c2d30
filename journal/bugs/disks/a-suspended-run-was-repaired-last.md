# A suspended run was repaired after all finished ones

**Found by.** An independent test of the operator's tools and of the core, by a model.

**How it showed.** A machine was replaced, and the only copy of a suspended run's checkpoint waited until 146 of 150 finished runs were repaired.

**Cause.** One round went through all runs, oldest first, and stopped while 32 were being repaired.

**Fix.** Unfinished jobs have a round of their own, with its own limit, and their transfers come first. A round is also due as soon as a machine comes or goes. The checkpoint now waited for none of the 150.

**Test.** `test_an_unfinished_run_is_repaired_before_a_backlog_of_finished_ones`, in `tests/simulation/files/test_last_copies.py`.

**Cost.** A tick may look at 400 files in place of 200, and 64 runs may be repaired at once.
