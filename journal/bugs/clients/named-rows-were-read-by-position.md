# Named rows were read by position

**How it showed.** A sweep over named tuples with the fields b, a, or over an Arrow table, gave Z = 0.878 for -0.416.

**Found by.** An independent test of the clients and connectors, by a model.

**Cause.** Names were looked for only in the `columns` of the whole table.

**Fix.** Whatever has names is read by them: the table, or else each row by itself. A single named tuple may be one point, or hold the columns.

**Test.** `test_any_table_or_row_that_has_names_is_read_by_them`, in `tests/frontend/test_text_files.py`.

**Cost.** None.

**What no rule can tell.** `itertuples` renames a column such as `θ[0]` to `_0`. Its name is then lost, and it goes by its place.
