# Sixteen brief shortages set a healthy run aside

**How it showed.** In the simulator, a task was refused memory in each of 16 attempts, and the node then found room enough. The run was set aside as one that seems too large.

**Found by.** A reading of [our own records](many-brief-shortages-fail-a-run.md).

**Cause.** When an allocation failed, the node reported what the task had declared, and the room that there was afterwards. A task that needs more than it declares looked the same as a passing shortage, so the leader had to count both.

**Fix.** We had thought that telling them apart needs the size of the failed allocation. A second try does as well (`system/reservation.py`).
The task waits until it is alone, and gets all the room that is measured then. If the shortage has passed, no attempt is lost. If the task fails again, it probably needs more than it claims.
The leader counts only those failures, and no longer brief ones (`protocol/run/escalation.py`).

At first we took a second failure for a measured shortage. But a limit that the node does not measure, such as `ulimit -d` or strict overcommitting, would then have failed a healthy run within three attempts.
If such a limit lasts through 16 attempts, the run is still set aside until a later try.

**Tests.** "many brief shortages" in `tests/simulation/memory/test_passing_shortages.py`, now with up to 40, and the two about a failed allocation in `tests/system/test_reservation.py`.

**Cost.** Such a task runs twice, and the node's other tasks wait during the second time. Formats: there is one more kind of failure.
