# A revoked machine waited out its notice

**Found by** a model, in a walk through the operator's guide.

**How it showed.** A machine that was revoked during a run ended 60 s after SIGTERM.

**Cause.** A node with sites waited for orders to drop them, and no coordinator talks to a revoked machine.

**Fix.** A node that has heard no coordinator for 10 s of its notice ends, with or without sites.

**Test.** `test_a_machine_that_was_revoked_in_a_run_does_not_wait_out_its_notice`, in `tests/simulation/files/test_spending_a_notice.py`.

**Cost.** A node cannot tell that from coordinators that are all down. If it is stopped then, its runs go back to a checkpoint, even if a coordinator would have returned within the notice.
