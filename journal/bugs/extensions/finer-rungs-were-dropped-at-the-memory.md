# An extended climb dropped its finer rungs when it met the memory

**How it showed.** A rung of bond 736 had finished, but the result had bond 329, "as its extension failed".

**Found by.** A test of jobs that grow, and meet the memory.

**Cause.** The best answer was refused whenever the job had been done before.

**Fix.** The extension ends with its last rung if that has wider bonds than the finished result, or equal bonds and a lower threshold. Only otherwise does the job go back. Bonds count first, since a climb at a low limit may have reached a far lower threshold.

**Test.** `test_climbs` in `tests/simulation/test_lives.py`.

**Cost.** Nothing.
