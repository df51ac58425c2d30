# Status called a missing checkpoint saved on two machines

**Found by.** [A walk through the operator's guide](../../testing/operators-second-walk.md), by a model.

**How it showed.** A checkpoint had been removed from both disks. Status said that it was missing, and also that it was saved on two machines (P33, P2).

**Cause.** `saved_on_machines` counted the holders that the ledger names.

**Fix.** It counts those that list the file, and those that have been silent for less than the grace period. A coordinator that does not lead sees no disk, so its stale status still goes by the ledger.

**Test.** `test_status_counts_only_the_copies_of_a_checkpoint_that_can_be_believed`, in `tests/simulation/files/test_last_copies.py`.

**Cost.** `saved_on_machines` can now be 0 or 1 beside a `saved_gate_index`.
