# While a leader is chosen, a stale status calls a running run paused

**This bug is open.**

**How it shows.** In the audit's seeds 4103 and 4104, a coordinator said `paused: no coordinator leads` three times, between two statuses of a leader
that said `running`. The store had its quorum, and the gates never stopped. Twice the lead was being handed over, and once the leader had not answered a follower in time.
The status is marked stale. No work is lost.

**Cause.** A coordinator that does not lead says `paused` unless one who lately said that it leads confirms that
(`_state` in `protocol/leader/status.py`). It cannot tell an election from a store without a quorum, and does not look whether the nodes get on.

**Test.** `test_nor_does_it_while_the_next_leader_is_chosen` in `tests/test_client.py` is expected to fail.

**Left to try.** Go by whether the nodes' reports still advance. Going by the last survey [was tried](status-was-not-true.md).
