# A `pauli` gate got other noise than in Aer

**How it showed.** An error on `pauli` followed `circuit.pauli("XZ", ...)` here, and not in Aer. An error on `XZ` did in Aer, and not here.

**Found by.** An independent test of the clients and connectors.

**Cause.** Aer looks this gate up in the model by its letters, and we did by its name.

**Fix.** It goes by its letters. At first a label still came first, as for every other gate. An attack on the fix showed that this differs from Aer too, so now it does not.

**Test.** `test_a_pauli_gate_goes_by_its_letters_as_in_aer`, against Aer itself.

**Cost.** None. A model that names `pauli` now adds no noise to it, as in Aer.
