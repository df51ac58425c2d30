# A long projector on idle qubits crashed

**How it showed.** Shots on 2 of 20 qubits raised `ValueError` for a projector on all 20.

**Who found it.** An independent test of fixes, by a model.

**Cause.** Without its idle sites the whole product was local, and there only Pauli letters are read.

**Fix.** Such a remainder is written as Pauli strings.

**Test.** `test_a_whole_product_may_keep_only_two_qubits_that_have_gates`.

**Cost.** None.
