# The step was too long in a strong pulse

**How it showed.** Inside a pulse of 0.15% of the time, the step was five times the stated limit, and Z was off by 3.3e-3.

**Found by.** Research jobs that a model ran as a physicist would.

**Cause.** One step served the whole time, from a mean of the drive. A drive's smoothness was also judged by its largest value anywhere, so a jump of 1 beside a pulse of 1e7 was missed.

**Fix.** Each step is divided by the rate within it, and its smoothness is judged by the drive's size there. See [local-steps.md](../../hamiltonians/local-steps.md).

**Test.** `test_the_step_is_short_in_a_strong_pulse_and_only_there` and `test_a_weak_drive_is_followed_beside_its_own_huge_pulse`, in `tests/hamiltonians/test_verdicts.py`.

**Cost.** More steps inside a pulse, and fewer outside it. Driven jobs get other programs than before.
