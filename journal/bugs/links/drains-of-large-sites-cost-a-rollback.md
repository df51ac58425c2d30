# Drains of very large sites cost a rollback

**How it showed.** Two machines were drained and served in turn, so that sites of gigabytes were sent to and fro three times in 70 s. Over 100 s after the last move began, the run was paused for a very slow link, and then restarted from its checkpoint. Nothing saved was lost.

**Who found it.** The fault simulator, seed 9200000000000770056. An audit had once shown the like. That seed passes on 7a6028b3, where it may tell another story.

**Cause.** A run restarts once no gate has run for two grace periods while a link is slow. Two things met. The sites waited for a grant of room, which was behind a duplicate of 6 GB on the way back, so no node counted as carrying anything.
And the further time that a move is allowed goes by the state's size, which the leader took for 352 bytes: the sites had left before any report showed their growth, and are in no report while they cross.
The simulator makes the second easy, as one gate takes a site from bytes to gigabytes. A real site grows at most fourfold in a layer.

**Fix.** None was tried: **it is open.**

**Test.** `test_drains_in_turn_cost_no_rollback` in `tests/simulation/test_long_gates.py`, a scripted scene and a strict expected failure. It passes if the leader has heard of the growth.

**Cost.** None.
