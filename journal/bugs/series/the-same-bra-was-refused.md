# A series was refused its own bra

**Fixed.** Found by an independent test of the clients, by a model. A stage had shots, entropies and a start in another order. The next was given the same bra, and was refused for having another.

**Cause.** The bra was swapped into the start's order before that order was settled, and later swapped back. The result had the digest of that copy, which the user could not give again.

**Fix.** `with_states_in_order` settles the start's order, then moves the bra once, and only then compares it with the earlier run's. Keeping the given bra beside the moved one would have left the needless swaps, and the early comparison.

**Test.** `test_a_series_goes_on_with_its_bra_whatever_the_order_of_its_starts` in `tests/frontend/test_seams.py`.

**Cost.** None. 7a6028b3 refused such a first stage, so no stored result has the old digest.
