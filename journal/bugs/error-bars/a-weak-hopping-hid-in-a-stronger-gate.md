# A weak hopping hid in a stronger gate

**How it showed.** Two particles in a superlattice, with an interaction beside each hopping, in a loop of 2,400 steps. A tolerance of 5e-3 was met with X2 Y5 at 3e-9 and an estimate of 1.5e-4. It is really -8.6e-3.

**Found by.** A test of the fix for [a slow resonance](a-climb-lost-a-slow-resonance.md), by a model. Two of 45 drawn circuits of this kind had such a rung.

**Cause.** A gate had one angle, that of its strongest part. A loop's body is fused before its angles are noted, and a user's own matrix or a Hamiltonian's step comes fused. So no gate seemed weak.

**Fix.** `repeated_turns` also counts a fused gate's distance from a sum of two products, if that is below an eighth of its angle. Any turn about one axis is such a sum, so what is left is a second coupling.

**A wrong guess.** That distance alone also finds the third-order part of a step of ZZ and fields. Estimates of `evolve` on an Ising chain of 30 qubits grew up to 13 times, and one tolerance of six was no longer met.
So the part counts only as far as the gate's logarithm has a second coupling too. Eight such climbs then had the rungs and estimates that they had before.

**What is left.** A weak part that only makes two strong couplings unequal, as in a slightly anisotropic XY chain, is not seen. Some 60 drawn chains with such a resonance stayed within their estimates.

**Test.** `test_a_weak_hopping_that_is_fused_with_an_interaction_makes_no_false_claim` and `test_a_step_of_one_coupling_and_some_fields_has_no_weak_part`, in `tests/results/test_climb_estimates.py`.

**Cost.** One more pass over the distinct matrices of a circuit with a tolerance. No format changes, but a stored program keeps its old angles.
