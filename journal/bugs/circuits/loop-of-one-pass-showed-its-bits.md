# The bits of a loop of one pass entered the counts

**How it showed.** A file with one bit counted `10`.

**Found by.** An independent test of the compiler, by a model.

**Cause.** The loop was written out for the bulk reader, which lost its scope.

**Fix.** A body that declares anything is left to the full parser.

**Test.** `test_the_bits_of_a_loop_of_one_pass_are_in_no_result`, in `tests/circuit/readers/test_subroutines.py`.

**Cost.** Such a file is read more slowly.
