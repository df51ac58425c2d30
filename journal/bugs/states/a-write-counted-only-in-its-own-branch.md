# A write counted only in its own branch

**Fixed, but for unlike conditions on over six bits.** Found in the project's own records.

**How it showed.** A stage with `if (a) b = measure q; ... if (a) { if (b) ... }` was refused for reading `b` before writing it, if an earlier stage had left `b` at 1.

**Cause.** The compiler forgot a branch's writes at the end of the branch.

**Fix.** It keeps the conditions of each bit's last eight writes. A read is sound if its own condition implies one of them. Each write makes a new bit of the program, so a condition cannot change its meaning in between. Equal parts cancel at any width, and what remains is tried for all values of up to six bits. The general question is that of satisfiability, which the compiler cannot afford at each read.

**Test.** `tests/results/test_past.py`, where an expected failure shows what remains.

**Cost.** Up to 64 evaluations of those conditions, for a bit that is read outside the branches that write it.
