# A short pulse was missed

**How it showed.** A π pulse that lasted 2e-5 of the whole time gave Z = 1 ± 1e-12 for -1.

**Found by.** Research jobs that a model ran as a physicist would.

**Cause.** The drive was only sampled, at 16,384 points.

**Fix.** The drive is also read at the times that it compares its argument with, and at the numbers that it holds. **This stays open** for a pulse that hides its time behind a function that is not linear, or in compiled code. See [local-steps.md](../../hamiltonians/local-steps.md).

**Test.** `test_a_pulse_between_all_samples_is_found_by_its_numbers`, and the expected failure `test_a_pulse_that_hides_its_time_is_found`, in `tests/hamiltonians/test_verdicts.py`.

**Cost.** A drive is called a few more times, some of them with a subclass of `float`.
