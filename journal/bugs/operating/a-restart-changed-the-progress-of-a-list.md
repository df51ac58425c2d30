# A restart changed the progress of a list

**Found** by a model, in an independent test of the operator's tools. After `cluster down` and `up`, a suspended job of shots had done 1,052,776 gates in place of 613,088.

**Cause.** Only a run's controller knew each member's gates. Without one, status took all members to be alike, and groups of shots are not.

**Fix.** The leader stores a batch's count of gates with the batch. One total for the run would be smaller, but would go wrong whenever a batch is given up or taken back.

**Still open.** A batch that was adopted, or saved by an earlier build, has no count, and is estimated as before. The controller could fill it in later, but a saved batch is never changed today,
and the simulator's observer holds the leader to that.

**Test.** `test_status_needs_no_controller_to_count_the_gates_of_unequal_members` in `tests/simulation/test_lists.py`, with an expected failure for what is open.

**Cost.** About five bytes in the store for each batch.
