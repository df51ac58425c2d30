# A climb with a limit above 2^20 never ended

**How it showed.** With `cutoff=0`, a limit of 10^9 and a tolerance that it could not meet, the search spun on a thread of the leader. Two such jobs stopped all others.

**Found by.** A test of the numerics of circuits.

**Cause.** A rung's cap is clipped to 2^20, and the limit was not. So no rung was ever at the limit, and the search chose the same one again.

**Fix.** The search clips the limit too, and asserts that each rung is finer than the last. A mistake of this kind now fails one job.

**Test.** `test_a_limit_above_the_largest_cap_ends_a_climb_as_that_cap_does` in `tests/results/test_ladder.py`.

**Cost.** Nothing.
