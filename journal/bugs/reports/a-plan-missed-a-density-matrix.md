# A plan missed the memory of a large density matrix

**How it showed.** For 8 far qubits at cap 64, `plan` gave a peak of 527 MiB. The run took 1,988 MiB.

**Who found it.** An independent test of limits and guards, by a model.

**Cause.** The plan capped what walks carry at 64 MiB for each core, though one walk alone may need more.

**Fix.** The peak counts at least three copies of the largest walk, and the least memory two. A plan warns if those two fit no node.

**Test.** `test_the_branches_of_a_large_density_matrix_count`. For the first case the plan now says 2,005 MiB, and the run took 1,992 MiB.

**Cost.** None at run time. A charge that is conserved carries less than the plan counts.
