# A busy leader was taken for dead

**Found by.** The brief's run on 96 separate machines. The fault campaign had found [its starved form](../clients/a-starved-leader-answers-too-late.md).

**How it showed.** 39 researchers began to submit at once, and 35 calls gave up with "handshake operation timed out".

**Cause.** Handshakes, HTTP and `/health` shared one interpreter with the leader's decisions. A client whose probe takes 2 s drops its call and shakes hands anew, which made the leader busier.

**Fix and cost.** A second process holds the connections: see [the front](../../sharing/the-front.md).

**Test.** `tests/service/http/test_front.py`.
