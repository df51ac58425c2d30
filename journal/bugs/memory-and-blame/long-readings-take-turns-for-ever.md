# Two runs that took turns never ended if a reading outlasted a turn

**How it showed.** After one kill on a lone node, both runs began their last reading again at each turn.

**Found by.** The outside review of b0c0a14.

**Cause.** A reading cannot be saved in parts, and a turn ended regardless.

**Fix.** A turn waits for a run's last reading, and for a reading of a series that the attempt began with
(`protocol/placement/scheduler.py`). It waits only for those under way when it is over, so a stream of runs cannot prolong it.

**Test.** "take turns" in `tests/simulation/test_blame.py`. The script that first showed it takes the id from `submit` for a short one, and so no longer runs. With full ids it passes.

**Cost.** A turn can be longer by one reading.
