# A damaged batch that no result needed held up a drain

**Found by** an independent test of the operator's tools.

**How it showed.** Every copy of a batch of a cancelled extension was damaged. The job was done, and the drain never ended.

**Cause.** A batch that is given up keeps its bad copies until it is saved again, and nothing runs a spare one again.

**Fix.** The review of a run that is done with all its shots forgets such batches, also in a store that has them already. Their bad copies then go. The simulator's check that nothing is forgotten excepts just those.

**Test.** `test_a_damaged_batch_that_no_result_needs_leaves_the_disks` in `tests/simulation/test_changed_jobs.py`.

**Cost.** If such a batch turns up later, it is a leftover.
