# A crowd of clients must not starve itself

## The problem
The campaign's "failover with thousands of kept files" asks for 700 statuses with twenty callers, who allow 0.6 s for a TLS
handshake and 1 s for an answer, and then try again. On a crowded host it failed three times in five. For 40 s on end, not one
caller got an answer from the leader, while the followers answered the same callers in 0.1 s.

The leader had a sixth of a core. The campaign starts nodes with `nice` so that they give way, but Linux shares the processor
between sessions first, and each machine is a session. A handshake costs 3 ms of CPU there, and took the API's thread about 70 ms:
it did 14 a second, and did little else. They were served in order and many at a time, so each ended just after its caller had
left, to join the queue again. Any short stall began this, and nothing ended it. The limits on connections were never reached.

The project's own client allows more time after each time-out, so it would not have kept this up. But the API is open to any
client, and a leader may well be short of CPU, so the service had to change. The test did not.

## What was tried
Each row is that fault alone, on one cluster with two cores. Other work on the host came and went, so these are rough. The
rate is of statuses that reached the twenty callers in time, in spans of 20 s while they all asked.

| Service | Statuses a second | The fault |
|---|---|---|
| As it was | 0 in most spans, 8 in one | Failed, as before |
| Abandoned connections closed before their handshake | 1 to 5 | Failed |
| ... and four statuses at a time for each user, newest first | 0 to 1 | Failed |
| ... and handshakes one at a time, newest first | 2 to 7 | Failed twice, narrowly |
| Only: statuses of ended runs share their read of the store | 0 in most spans, 12 in one | Failed |
| Handshakes as above, and shared reads; no turns for statuses | 4 to 20 | Passed twice |
| **... and statuses share their turn on a thread** | 5 to 26 | Passed three times, on the seeds that had failed |

The first guess, that dead connections fill the queue, was only part of it: most callers were still there when their handshake
began. Making statuses take turns was a mistake. Those who wait time out and need a new handshake, which costs more than the
answer. TLS session tickets made no clear difference to the cost of a handshake, so they stay.

## What is left
With a sixth of a core the whole process can stand still for most of a second, and then every impatient caller connects afresh.
The service now recovers from that, but the slowest of the three passes used most of its 120 s. Connections that wait for a
handshake are at most as many as the pool of strangers; beyond that the kernel's order applies again.

## Only where there are handshakes
At first every listener took the newest connection first. Without TLS that saves nothing, and a client's later request could overtake its
earlier ones, which two tests of hostile clients noticed. A listener without TLS now serves in order.
