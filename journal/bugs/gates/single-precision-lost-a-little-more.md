# A gate in single precision lost a little more than an SVD

**This is open.**

**How it shows.** `python -m tests.fuzz --target gates --seed 3013669376`. At a cap of 42, on a bond that had discarded 1e-3 before, the state lost 2.0443e-7 where an SVD loses 2.0244e-7.
The check allows 1e-10 more. It failed for 1 of 289 random pairs, so `make fuzz` may fail now and then.

**Cause.** It has not been sought yet, and no fix has been tried.

**Test.** The last of `tests/fuzz/test_targets.py`, which is expected to fail.
