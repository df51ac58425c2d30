# A sweep's table showed values under another observable's name

**How it showed.** `Z10 Z11 Z12 Z13` was headed `Z10 Z11 Z12 Z1`.

**Found by.** The outside review of b0c0a14.

**Cause.** Names were cut with no mark, also in a status and in a tolerance's progress.

**Fix.** All of them go through `cut_name`, which marks the cut. A column has 39 characters for its name.

**Test.** `tests/results/test_tables.py`.

**Cost.** Wider tables.
