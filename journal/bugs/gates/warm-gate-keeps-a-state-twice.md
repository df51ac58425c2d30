# A warm gate kept one Schmidt vector twice

**How it showed.** Far below the cap, 12 qubits read 0.9986 for 0.5167, with a fidelity of 1. 3 of 1,265 random reversible circuits were wrong.

**Found by.** The outside review of b0c0a14.

**Cause.** Where a pair's rank is deficient, a spare vector is only rounding, and that can lie wholly along another vector. Gram-Schmidt then
normalised it into a copy. The copy had the full weight, and pushed out a true state. The check projected the vectors out of a probe one
after another, so the second copy found nothing left, and passed for orthogonal.

**Fix.** The check takes all overlaps first, and then subtracts (`take_out` in `warm.c`). A gate that fails it is done in full. Gram-Schmidt may
still fail on rows that are dropped: the weight that is lost is the whole less what is kept, so those rows do not enter.

**Tests.** `test_a_spare_vector_that_is_only_rounding_never_doubles_a_state` and `test_circuits_with_much_structure` in `tests/mps/kernel/test_warm_gates.py`.

**Cost.** None of its own, but see [the next fault](warm-gate-drops-heavy-states.md).
