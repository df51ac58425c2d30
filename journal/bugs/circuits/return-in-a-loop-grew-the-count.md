# A `return` in a loop got a small file refused

**How it showed.** Five gates were said to be over 100,000,000.

**Found by.** An independent test of the compiler, by a model.

**Cause.** `return` skipped the line that restores the count of repeats.

**Fix.** Each scope restores it, however it is left.

**Test.** `test_a_loop_that_is_left_by_return_no_longer_counts_towards_the_size`, in `tests/circuit/readers/test_subroutines.py`.

**Cost.** None.
