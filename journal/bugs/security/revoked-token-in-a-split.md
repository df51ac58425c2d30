# A revoked token was honoured across a split

**How it showed.** In the audit (seed 3517), a follower and two of four workers were cut from the rest, and a token was revoked. That follower went on answering
the token's stale calls, which read the status, history and timeline of its own runs, and the list of machines.

**Found by.** The audit, seed 3517.

**Cause.** To that follower, the split looked just like a store that has lost its quorum, in which researchers are promised a status. It was content with half of
the machines. And the leader went by who had answered *before* the revocation, so just after a cut it confirmed what could not hold. A repeat got 404, and passed for success.

**Fix.** The ledger counts revocations, and nodes pass that count on to all coordinators. A follower with no quorum needs more than half of the machines, none of
which knows a higher count than its copy. The leader confirms only once half of the machines, or all coordinators, have answered with its count. The two parts
overlap, so no timing is involved (`service/tokens.py`). Otherwise the call is refused with the reason, and so is each repeat.

**Why a refusal must remain.** A follower that hears most machines and no other coordinator cannot tell whether the others are dead or cut off. If they are dead it must give
a status. So a leader on the smaller side of a split cannot make a revocation hold, by any protocol. It still stops honouring the token itself, which is safer than doing nothing.
And no copy is trusted for more than five minutes, as in 0.1.

**Tests.** `tests/service/test_tokens.py` tries every split of up to five machines from both sides. The audit has "revoke a token while the cluster is split".

**Cost.** Without a quorum, researchers get no stale status if exactly half of the workers are silent too, where before it took more than half. Nor do workers count that have restarted
since the last leader. After five minutes they get none, as before these fixes. The operator always gets one. A revocation takes up to half a second. The cluster's entry, orders, reports and a coordinator's status each have one more number, with a default.

**What failed.** Trusting no token without a quorum breaks the promise of a status. [Looking for signs of a leader](revocation-did-not-hold.md) missed one that revoked and then died.
