# An oversized loop was read for minutes

**How it showed.** A file of 1 KB with 3.9e8 gates was not refused after 60 s.

**Found by.** An independent test of limits and guards, by a model.

**Cause.** Only a loop's passes were compared with the limit.

**Fix.** `qasm3/sizes.py` counts the gates that each pass is sure to have, with subroutines, definitions, registers and inner loops. That file is refused in 2 s. To go by the first pass would refuse sound loops whose first pass is their longest.

**Test.** `tests/circuit/readers/test_sizes.py`.

**Cost.** One more walk over a loop's text. Gates under a condition do not count, so a loop of those still meets only the compiler's limits of time and memory.
