# Distant qubits on neighbouring sites were read from a guess

**Fixed.** Found by an independent test of the numerics, by a model. On a folded ring of 100, the connected correlation of qubits 28 and 76 was off by 1.1e-5.

**Cause.** The gap between two letters was measured only in sites, after the qubits had been reordered.

**Fix.** A quantity is local only if its ends are near both as qubits and as sites, and [only local readings guess](samples-entered-a-dead-branch.md).

**Test.** `test_distant_qubits_on_neighbouring_sites_are_read_exactly` in `tests/readout/test_traversal.py`.

**Cost.** One long string now makes the whole traversal exact, and not only the part that it spans. So `test_connected_correlations_have_no_floor_at_long_range` no longer demands guesses elsewhere.
