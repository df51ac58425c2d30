# The report of a sweep's point could not repeat it

**This is fixed.**

**How it showed.** Its command failed for unbound parameters.

**Found by.** An independent test of the numerics, by a model.

**Cause.** A member's result did not keep its point.

**Fix.** Its origin has its number, and its values if the client that sent them made the result. The page gives them as a file for `--parameters`.

**Test.** `test_the_command_repeats_one_point_of_a_sweep`.

**Cost.** A sweep's result holds its table of values.
