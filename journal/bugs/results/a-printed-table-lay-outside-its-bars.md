# A printed table lay outside its bars

**How it showed.** A table of correlations printed 0.999998, which is 3.8e-7 off, above a bar of 1.1e-12. The JSON was right.

**Found by.** A model's reading of the project's own records.

**Cause.** Tables had six decimals, whatever their errors.

**Fix.** A table goes down to the second digit of its least error, and to at most 12 decimals. A density matrix has no bars, claims none, and keeps its six.

**Test.** `test_a_table_of_correlations_has_the_digits_that_its_bars_vouch_for`, in `tests/results/test_tables.py`.

**Cost.** Such tables are wider.
