# The dashboard showed a mean of shots as exact

**How it showed.** A mean of -0.08 ± 0.15 read -0.0800000000, "with no error bars".

**Found by.** An independent test in a browser, by a model.

**Cause.** The page formatted values by rules of its own, which knew only the bars of a ladder.

**Fix.** The coordinator writes the cells and the notes with `results/tables.py`, as `result` does. Teaching the page one more kind of error would have left two sets of rules to drift apart. So the page's older test now expects the 12 decimals of `result`, and not 10.

**Test.** `test_a_mean_of_shots_has_its_standard_error` in `tests/service/test_run_page.py`.

**Cost.** The answer of `/observables` is up to twice as large.
