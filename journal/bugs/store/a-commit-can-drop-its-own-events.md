# A commit can drop its own events

No file was lost, and no answer was wrong.

**How it shows.** The observer finds a checkpoint "retired in silence". It was rightly retired, but the commit has no event that says so.

**Found by.** The fault simulator, seed 12000000000000930278 at 24754504, and 15000000000000930399 at 3101df69.

**Cause.** A job's history is bounded, and the simulator shrinks those bounds to as little as 20 events or 1,600 bytes. One commit then recorded more than that, and its last events pushed out its first.
Both seeds pass if no history is shortened.

**Fix.** A draft drops only events that an earlier commit has made.

**Test.** `test_a_commit_keeps_all_of_its_own_events` in `tests/simulation/test_shrunken_limits.py`.
