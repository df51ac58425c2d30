# A try that the client had given up arrived late, and undid a later call

**How it showed.** A connection stalled for some seconds. The command tried again on another and succeeded, the user gave the next
command, and then the old bytes arrived. A revoked token worked again, for good; a resumed run was suspended; a new extension was
cancelled; a deleted run came back. Likewise a machine was drained again, a new token revoked, and a deletion that had been refused was made.

**Found by.** An independent test of the clients and connectors.

**Cause.** Each call could be repeated safely only as long as no other came in between. The leader could not tell an old try from a new call.

**Fix.** Before each try that changes something, the client fetches a *ticket* from the leader: the name of the term, and a number that
only rises (`runtime/tickets.py`). The leader remembers the highest ticket that has had its turn about each job's key, machine and token (`CallOrder`
in `protocol/leader/commands.py`). A command with a lower one, or with one of another term, changes nothing and gets 503. A client that
still waits asks again with a new ticket, and one that has given up does not. No clock takes part, and no delay is too long.
The ticket is fetched in a step of its own. Otherwise a try that was given up while it waited for one would go on with a fresh one.

A call without a ticket gets one as its head arrives, or as its connection is accepted if it is the first there.
And whatever the client, a revoked token leaves a tombstone in the store, so that it can never be put in force again.

**Not chosen.** An id for each call, which the leader remembers. It would have to be in the store, a try could outlast it, and it would not
stop a try of a call whose other tries had all failed. Resetting the abandoned connection cannot call back what a proxy or the peer has got.

**Tests.** `tests/service/test_late_tries.py`, and `tests/protocol/leader/test_commands.py`.

**Cost.** One more round trip for a cancellation, a change, a declaration and a new token; submissions and deletions made it already.
Of two calls at once that change the same thing, the one that began first may get 503 and must be repeated. If that is a submission, it is compiled
again, as is one whose coordinator loses the lead and regains it meanwhile. The store keeps about 100 bytes for each revoked token, in a note that earlier releases ignore.

**What is left.** A client that sends no ticket is not protected if the head of its request is late on a connection that it has used before, or if a proxy
connects only later. The leader cannot tell that from a new call. And a call whose answer is lost is still carried out again by its next try,
even if somebody else has changed the same thing in between: that call has not ended yet.
