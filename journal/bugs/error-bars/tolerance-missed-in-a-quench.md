# A tolerance was met in an ordinary quench by a value that missed it

**This bug is open.**

**How it shows.** Of 700 tolerances that were met in the search's 3,300 circuits, one was met by a value that was off by 2.6 times the tolerance (quenches, seed 2125).

**Cause.** It has not been looked for yet. A tolerance is met as soon as every bar is below it, and a few bars in a thousand miss.

**What is left to try.** Ask that bars be some times smaller than the tolerance, except for their terms that are already the worst case.

**Test.** `test_no_tolerance_is_met_falsely_in_an_ordinary_quench` in `tests/results/test_shared_errors.py`, which is expected to fail.
