# Revoking every coordinator could not be undone

**How it showed.** All three coordinators were revoked, one after another, and all machines served again. Four of six stayed unreachable, and the lead went round. No file was lost.

**Found by.** Following the operator's guide with mistakes ([the walk](../../testing/operators-walk.md)).

**Cause.** A node takes no orders from a revoked machine, and only orders tell it that a revocation is over. The command refused only a cluster's sole coordinator.

**Fix.** It refuses the last one that is not revoked (`service/queries.py`).

**Test.** `test_the_last_coordinator_that_is_not_revoked_cannot_be` in `tests/service/test_revocation.py`.

**Cost.** None.

**A hole in that fix.** Two revocations that came at once each counted on the other's coordinator, and both went through. They now take turns.
The test is `test_the_last_two_coordinators_cannot_be_revoked_at_once`.
