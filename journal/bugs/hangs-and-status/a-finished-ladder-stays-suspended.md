# A ladder that finished as it was suspended comes back suspended

**This bug is open.**

**How it shows.** In the audit's seed 4106 a ladder was suspended, and finished a second later, so `resume` was refused. Both copies of its first rung's
reading were then damaged. The job was reopened, said "suspended on request", and did not make the reading again.

**Cause.** A suspension marks every run of the job, those that are done too (`protocol/leader/commands.py`). The job's end clears the mark
only from the runs that end with it (`JobDraft.end`).

**Test.** `test_a_ladder_that_finished_as_it_was_suspended_makes_a_lost_reading_again` in `tests/simulation/files/test_bad_files.py` is expected to fail.

**Left to try.** Clear the mark from finished runs too. The test then passes, but nothing else has been run with that change.
