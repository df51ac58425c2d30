# A ladder that finished as it was suspended comes back suspended

**How it showed.** In the audit's seed 4106 a ladder was suspended, and finished a second later, so `resume` was refused. Both copies of its first rung's
reading were then damaged. The job was reopened, said "suspended on request", and did not make the reading again.

**Found by.** The audit, seed 4106.

**Cause.** A suspension marks every run of the job, those that are done too (`protocol/leader/commands.py`). The job's end clears the mark
only from the runs that end with it (`JobDraft.end`).

**Fix.** Every active run takes the mark from its job (`follow_runs`), whatever has reopened it. That also mends jobs which an earlier version has left so.

**Test.** `test_a_ladder_that_finished_as_it_was_suspended_makes_a_lost_reading_again` in `tests/simulation/files/test_bad_files.py`.

**Cost.** None.
