# The folder of an earlier search was refused

**How it showed.** The command that had cooled a chain with second neighbours in release 37afcbba was refused on its own folder, as "another circuit".

**Found by.** A test of the fixes of `evolve` and `ground_state`.

**Cause.** The terms of the mixing had been put in another order. So their sum was rounded otherwise, and the gates differed in their last bits.

**Fix.** They keep the order of the Hamiltonian.

**Test.** `test_the_first_mixing_has_the_terms_in_their_order`, in `tests/hamiltonians/test_verdicts.py`.

**Cost.** None.
