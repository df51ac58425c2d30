# A barrier handed its condition to the next statement

**How it showed.** After pytket's `if(c==1) barrier c[1];`, the next gate was skipped.

**Found by.** A model's reading of the code against its dependencies, and of public bug reports against other simulators.

**Cause.** A pattern deleted the barrier, and left its `if`.

**Fix.** In [the pass over statements](../../compiler/statements-as-written.md), a condition belongs to its statement.

**Test.** `test_a_barrier_on_bits_takes_its_condition_with_it`, in `tests/circuit/readers/dialects/test_version_2.py`.

**Cost.** None measured.
