# Samples entered a branch that truncation had cut off

**Fixed.** Found by an independent test of the numerics, by a model. Of 100,000 samples of a circuit that conserves 40 ones, 34 had another number.

**Cause.** A guessed right environment gave weight to a branch that the cap had dropped beyond the next boundary. The mismatch was within its allowance, as the branch was light. A shot that entered it had no weight left, and drew only zeros.

**Fix.** A reading guesses only if all that it reads is local. That replaces the set of sites at which no stretch might guess. Mending the draw instead would have hidden the impossible samples, and left the others with wrong probabilities.

**Test.** `test_no_sample_enters_a_branch_that_is_cut_off_far_away` in `tests/readout/test_traversal.py`. The simulator's short stretches set `LOCAL_SPAN` to infinity, so that its seeds guess at least as often as before.

**Cost.** On 80 qubits or more, from bond 48 on, such a reading traverses the chain in turn. That is less arithmetic, but it cannot use many machines: it once took 190 s of 295 s on 96 of them. Samples of a seed may differ from earlier ones there.
