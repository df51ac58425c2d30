# A revoked token is honoured across a split (open)

**How it showed.** In the audit (seed 3517), a follower and two of four workers were cut from the rest. A token was revoked, and the leader answered that the revocation
was incomplete. That follower went on answering the token's stale calls, which read the status, history and timeline of its own runs, and the list of machines.

**Cause.** To that follower, the split looks just like a store that has lost its quorum, in which researchers are promised a status.

**What we tried.** [The follower now looks for signs of a leader](revocation-did-not-hold.md), which covers a coordinator that is cut off with fewer than half of the machines.
Trusting no token without a quorum closes the hole, but breaks the promise of a status, and its test. What is left to try is to ask for more than half of the
machines, which covers an even split but not a leader on the smaller side.

**Test.** `test_a_coordinator_that_is_cut_off_with_half_of_the_machines_honours_no_token` in `tests/service/test_tokens.py`, which is expected to fail.
