# A fast drive escaped the limit on steps

**How it showed.** `sin(3000*t)` to the time 1,000 gave no output and no refusal in 339 s.

**Found by.** A test of limits and guards, by a model.

**Cause.** Steps were counted before they were split, and slopes were taken between samples that were many periods apart.

**Fix.** Slopes are taken over a moment, so such a drive is refused at once. Steps are counted while they are split, up to 300,000.

**Test.** `test_a_drive_that_is_too_fast_is_refused`, in `tests/hamiltonians/test_verdicts.py`.

**Cost.** A job of more steps than that is now refused.
