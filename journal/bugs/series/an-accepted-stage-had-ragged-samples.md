# An accepted stage had ragged samples

**How it showed.** A stage of shots after a `sample_series` was accepted. Its points had 30,000 and 2,752 shots, and `series.samples` raised.

**Found by.** A test of the clients and connectors.

**Cause.** The two series were joined as they were.

**Fix.** The earlier points keep as many of their first shots as the stage has. Those are a fair sample, and the earlier result still has all. To refuse `accept` would have left no way to stop such a stage with a result.

**Test.** `test_samples_stay_one_array_if_the_later_run_was_ended_with_fewer_shots` in `tests/results/test_joining.py`.

**Cost.** Nothing.
