# A failed `--out` lost most of the result

**Fixed.** Found by an independent test of the clients and connectors, by a model. On a full disk, 6 of a list's 16 values were neither printed nor saved.

**Cause.** What was printed in place of the file was the tables, which leave out columns, samples and digits.

**Fix.** The file's JSON is printed after them.

**Test.** `test_a_result_that_cannot_be_written_is_printed_whole` in `tests/frontend/test_nothing_is_dropped.py`.

**Cost.** Much output, in that case only.
