# A data frame with one misspelt column was read by its order

**How it showed.** A sweep of parameters `a` and `b` was given a data frame with the columns `b` and `A`. The column `b` went to `a`, with no warning. Release 0.2 did the same with any frame.

**Found by.** Comparing the rules for a frame with those for a CSV heading, which refuse this.

**Cause.** Names were used only if all of them were right, and were otherwise ignored.

**Fix.** A frame is refused if it would be read by its order, and a column has the name of a parameter in another place. Frames with other labels, such as numbers, are read by their order as before.

**Test.** `test_a_data_frame_is_not_read_by_its_order_against_a_name`.
