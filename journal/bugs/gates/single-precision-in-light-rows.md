# Warm gates rounded to single precision in runs that had discarded next to nothing

**How it showed.** docs/accuracy.md says that a run in which no bond discards 4e-6 has the same bits as with `--precision double`. One that discarded 2e-10 had not.

**Found by.** The outside review of b0c0a14.

**Cause.** A warm gate multiplied its light rows in single precision as soon as its bond had lost 1e-15 a gate.

**Fix.** It does so only once the bond has discarded 4e-6 (`expected_loss` in `batch.c`).

**Test.** `test_a_bond_that_has_lost_little_stays_in_double_precision` in `tests/mps/kernel/test_warm_gates.py`.

**Cost.** Until then, warm gates lose what [those rows gained](../../gate/cheaper-warm-gates.md).
