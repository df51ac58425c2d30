# A subroutine in an index ran twice

**How it showed.** After `c[flip(q[0])] ^= 1;` the qubit was 0, and not 1.

**Found by.** An independent test of the compiler, by a model.

**Cause.** The target was worked out once to read it, and again to write it.

**Fix.** It is worked out once.

**Test.** `test_a_subroutine_in_the_index_of_a_target_runs_once`, in `tests/circuit/readers/test_subroutines.py`.

**Cost.** None.
