# Other runs were suspended each time that a harmful run killed its node

**How it showed.** With two nodes, and a restart that took over 2.5 s, a harmful run cost another run four restarts, where two are promised.

**Found by.** Not recorded.

**Cause.** While the killed node was silent, only one was left. It was the quarantined run's turn, so the others were suspended for it. But its attempt was waiting for the dead node, and used none.

**Fix.** While all quarantined runs wait for a silent node, the others keep the last one (`protocol/placement/scheduler.py`).

**Test.** "not suspended for a run that waits" in `tests/simulation/test_blame.py`.

**Cost.** None. Once the attempt is given up, they take turns as before.
