# A plan refused entropies of reordered shots

**This is fixed.**

**How it showed.** The same arguments ran.

**Found by.** An independent test of the numerics, by a model.

**Cause.** The plan read a trajectory without its sorted copy.

**Fix.** It takes the request that the run itself reads.

**Test.** `test_shots_with_entropies_of_reordered_qubits_have_a_plan`.

**Cost.** None. The copy's swaps count only where the plan runs a sample of the shots.
