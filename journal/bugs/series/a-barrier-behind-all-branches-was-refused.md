# A barrier that ended only the last branch was refused

**Fixed.** Found by an independent test of the fixes to sweeps and series, by a model. Commit 7a6028b3 had read it rightly, and its folder could not be resumed.

**Cause.** `sort_out_barriers` wanted a barrier in every branch.

**Fix.** Barriers that only end the last branch, or only begin the first, count as outside the statement.

**Test.** `test_a_barrier_at_one_end_of_the_statement_is_read` in `tests/circuit/readers/test_branch_barriers.py`.

**Cost.** None. An old job that reads between branches is still refused under its key, as those points are wrong: see `tests/open_bugs/operating/old_job_with_barriers_in_branches_is_refused.py`.
