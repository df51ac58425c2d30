# Revoking a machine unseated leaders, and status gave wrong reasons

**How it showed.** In the campaign's seed 91203 (`hostile`) a revocation made two leaders hand over within 4 s, and no run got on meanwhile. The second said
`no answer from` the revoked nodes. In the audit, a former leader called a healthy run `paused`, for a machine that was long serving again.

**Found by.** The fault campaign, seed 91203, and the audit.

**Causes.**
- A leader stops counting revoked nodes at once, and the followers only when they next read the store. For up to 7 s they seemed to reach more.
- A leader that had yet to open a run did not ask why its nodes were silent. After 2.5 s it even said that it could not get at the circuit, which was at hand.
- Only a leader took in what the operator declares. A former one went on ignoring the machines that were revoked in its term, until it led again.

**Fix.** For 10 s a coordinator counts the nodes that it has just shut out as reached, when it compares (`protocol/leader/handover.py`). Status has one function for
silent nodes (`why_silent`). A follower takes the declarations from its copy of the ledger (`runtime/coordinator.py`).

**Tests.** "unseats no leader" in `tests/simulation/test_leading.py`, "has yet to open" in `tests/protocol/leader/test_status.py`, and "a former leader learns" in
`tests/faults/scenes/test_pauses.py`.

**Cost.** A leader that is really cut off in those 10 s, from no more nodes than were revoked, hands over so much later.
