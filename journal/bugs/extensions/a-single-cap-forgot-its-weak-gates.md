# A single cap that was given more did not know its weak gates

**How it showed.** A job that began at one cap and became a ladder had no `pair_turns`. So nothing of it cancelled in a `weighted_sum`, whose estimates were wider than those of the same ladder asked for at once.

**Found by.** The fix of [a weighted sum](../error-bars/a-weighted-sum-cancelled-a-loss-that-adds-up.md), which noted it.

**Cause.** A job keeps its first program, and only a ladder's was compiled to note those gates.

**Fix.** Any job in a folder or on a shared cluster notes them. Only a result with probes shows them, so that of a single cap is as it was. A job that an earlier release began still lacks them.

**Test.** `test_a_single_cap_that_is_given_more_knows_its_weak_gates_as_a_new_ladder_does`, in `tests/service/test_edited_jobs.py`.

**Cost.** Such a job compiles in 2.0 ms for 1.8 with 190 gates, and in 96 ms for 91 with 90,000.
