# A busy leader's clock ran slow

**Found by.** The brief's run on 96 separate machines, beside 40 researchers.

**How it showed.** Silent machines were given up after 17 s, after 24 s or not at all, where 12.5 s was due. On one host, with the leader stopped for three quarters of the time, `benchmarks/cluster/burst.py` gave 25.4 s.

**Cause.** A step between two ticks counted as a second at most, even if the leader was awake throughout. And it knew only of its ticking thread's CPU time, so waiting for the interpreter or the lock passed for a pause.
The steps were that long because of [a backlog of reports](a-leader-that-fell-behind-decoded-reports-for-ever.md).

**Fix.** A thread looks at the clock ten times a second (`runtime/waking_time.py`). A longer gap between its looks counts only as far as the process has computed in it. That time counts in full, however long the step.

That alone would make every node silent after one step of 3 s, since no orders go out between ticks that a node could answer. So a node that has been answering is excused what a step has beyond a second.
If it stays silent, the excused time counts towards its grace period after all (`Roster.excuse_long_step`).

**Cost.** Ten more wake-ups a second. Nodes and the simulator report no waking time, so their clocks are as they were.

**Test.** `tests/protocol/test_effects.py`, `tests/protocol/cluster/test_roster.py` and `tests/runtime/test_waking_time.py`.
