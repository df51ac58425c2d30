# The pessimistic fidelity was near 1 for a pair that was carried along

**How it showed.** A weak pair moved along 1,500 sites, and the cutoff undid its coupling on each bond. The figure was 0.9986, and the truth at most 0.04.

**Found by.** Not recorded. It had been known since 23a2faa, and the outside review of b0c0a14 listed it.

**Cause.** Amplitudes were added within a bond, and weights between bonds.

**Fix.** Amplitudes add along every chain of dependent gates. Each site keeps the largest such sum that ends on it, and each cut is taken to
be parallel to that. Cuts that no chain joins are orthogonal. The figure is still a sum over sites, and for one bond alone it is what it was.

**Test.** `test_amplitudes_add_from_bond_to_bond_where_gates_carry_a_pair_along` in `tests/mps/test_fidelity.py`.

**Cost.** Two numbers in each site. On a uniform chain the logarithm is about twice what it was, so warnings and early stops come sooner.
