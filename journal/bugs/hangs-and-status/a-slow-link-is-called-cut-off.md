# Open: a very slow link is called cut off

**How it shows.** Status says `N is cut off from M` of a link that still carries everything, if it has not been measured yet, or has slowed down since.
If one wait outlasts the grace period, the run restarts from its checkpoint.

**Cause.** A link is judged by whole packets that are acknowledged, against its last measured speed (`protocol/node/link.py`).

**A fix to try.** Count the bytes that the socket has delivered as a sign of life, and allow for the round trips that were lately seen.

**Test.** `tests/simulation/test_stalls.py`, "becomes very slow", is expected to fail.
