# One row of a table was drawn blank

**This is fixed.**

**How it showed.** Two different rows gave the same picture.

**Found by.** An independent test of the numerics, by a model.

**Cause.** Matplotlib gives the cells of a mesh with one centre no height.

**Fix.** Every heat map gets explicit edges.

**Test.** `test_each_cell_of_a_single_row_or_column_has_an_area`.

**Cost.** None.
