# Evolutions at different times were added up

**How it showed.** `weighted_sum` of an evolution at 0.5, 1 and 2, less itself at 1, 1.5 and 2, gave 0.354 and 0.285 ± 1e-5.

**Found by.** A model's reading of the project's own records.

**Cause.** Only the lengths of the series were compared.

**Fix.** Series at different times are refused. Ground states choose their own imaginary times, so their sum then has only the final values.

**Test.** `test_evolutions_are_added_only_at_equal_times`, in `tests/results/test_weighted_sums.py`.

**Cost.** None.
