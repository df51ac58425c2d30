# A change of leader ended a long fetch

**How it showed.** A client asked a follower for a large result, and then the leader. That worked on it for 32 s, and was killed. The client gave up 2 s later,
while the next leader was being chosen. It should wait for 30 s. A submission that compiles for long takes the same path.

**Found by.** Not recorded.

**Cause.** Its patience ran from the first failed try, the follower's, and so all the leader's work counted as time without a leader.

**Fix.** The time for which a leader answered probes during a call does not count, if that leader was then lost or deposed (`client.py`).
It still counts if the leader stays, and the call gets an error or times out.

**A hole in that fix.** A connection that is cut looks like a lost leader. If that happened after 100 s of every try, the client made 61 tries, for 100 minutes.
Now only five leaders' work is forgiven.

**Tests.** Those with `SlowLeader` in `tests/test_client.py`.

**Cost.** A call that outlives leader after leader is tried until the gaps between them add up to its patience, or five are lost. Each new leader builds the result from the start.
