# An exact cut was charged

**How it showed.** An exact run of two Ising steps on 12 qubits had a bar of 6e-8, and missed a tolerance of 1e-9. Its error was 2e-15, and 7a6028b3 had given it a bar of 1e-12.

**Found by.** A review of [the fix before it](a-loss-below-rounding-was-not-counted.md), by a model.

**Cause.** A Gram matrix cannot tell a lost weight of 1e-16 from none. So that fix charged 4e-16 to every cut that drops states, also if they are exact zeros.

**Fix.** `mps/kernel/residual.c` merges such a pair once more, and subtracts the product of the new sites. That is a difference of amplitudes, so it resolves about 1e-14 of them. Less counts as nothing. The run above now has a bar of 3e-12. Where rounding had made a loss out of nothing, bars are narrower than in 7a6028b3: 1e-12 for 1e-8 in one run.

We did not measure within each component, as a lent gate would have needed a further message. A few random probes would have been cheaper, but they give only an estimate.

**Tests.** `test_a_cut_that_drops_only_zeros_is_charged_nothing` and `test_such_a_loss_is_the_same_on_threads_and_on_loan`. `test_the_mismatch_of_the_readout_counts` has its limit of 1e-10 back.

**Cost.** Such a gate takes two more products. No site's bits change. A lent gate's owner measures it alone.
A gate with an old site in single precision keeps the fixed charge, which is far below that site's own rounding.
