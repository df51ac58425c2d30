# A revoked machine waited out its notice

**Found by** a model, in a walk through the operator's guide.

**How it showed.** A machine that was revoked during a run ended 60 s after SIGTERM.

**Cause.** A node with sites waited for orders to drop them, and no coordinator talks to a revoked machine.

**Fix.** A node that has heard no coordinator for 10 s ends, even with sites, if a coordinator keeps ending its streams.

**Test.** `test_a_machine_that_was_revoked_in_a_run_does_not_wait_out_its_notice`, in `tests/simulation/files/test_spending_a_notice.py`.

**What failed.** At first silence alone sufficed, so [a paused coordinator cost a rollback](a-brief-silence-ended-a-notice.md).
