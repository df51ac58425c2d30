# A channel that measures was replaced by flips

**How it showed.** Projectors on half of a Bell pair gave a mean entropy of 1, and not 0.

**Found by.** An independent test of the compiler, by a model.

**Cause.** Any channel whose process matrix is diagonal became a mixture of Paulis, and any with over 16 operators got 16 others. That keeps the mixed state, but not the trajectories.

**Fix.** The given operators are kept, and only multiples of one another are merged. Paulis still stand in where Aer itself has chosen the operators, as it does in QPY. More than 256 different operators do not fit one action, and are still reduced.

**Test.** `test_a_channel_that_measures_leaves_no_entanglement_in_any_trajectory`, in `tests/circuit/dynamic/test_noise.py`.

**Cost.** A Pauli channel that is given by other operators now needs staircases. `test_mixtures_of_unitaries_cost_no_gates` had demanded the rewriting, so it now has unitary operators and an error from QPY. Under three models of devices, the largest table of recipes grew 2.3 to 3.2 times, and compiling and the first two trajectories took 1.1 to 1.8 times as long. Seeded shots of such models change. A stored job of shots that reads no entropies still goes on, as `equivalence.py` compares its channels by their Choi matrices.
