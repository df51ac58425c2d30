# A finished dynamic run was refused by its own command

**Fixed where the result is right.** Found by an independent test of the operator's tools, by a model, in a folder of commit b0c0a14.

**Cause.** Dynamic programs had to agree step by step, and today's compiler [adds staircases](../gates/cut-off-branch-is-drawn.md).

**Fix.** `what_actions_share` leaves out the steps that only keep the chain canonical. It compares the others, and their order on each site. Only a finished job of an earlier compiler is judged so, as the old program must not run again.
The missing staircases made draws wrong after a truncation, so a job from before 0.2 passes only if it has discarded less than 1e-9. We first left that out, which would have turned a refusal into a wrong answer.

An unfinished job stays refused. It would need its checkpoint carried over to today's program, whose layers differ.

**Tests.** `tests/release/test_repeated_commands.py` and `tests/service/test_same_job.py`.

**Cost.** A second comparison, of about 90 lines. With a seed, the result is the shot that the old release drew, and a new run draws another.
