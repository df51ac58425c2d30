# A checkpoint was saved as a state with two qubits exchanged

**Fixed.** Found by an independent test of the operator's tools, by a model. Of a dynamic circuit with a distant gate, Z of qubit 0 was 0.362 for 0.955.

**Cause.** Dynamic programs did not note which gates exchange their qubits. So each gate was judged by its first matrix, which misses a swap within a recipe. Two misses cancelled, and the check at the end passed.

**Fix.** The compiler notes exchanges in dynamic programs too. The judging is deleted: a swap that is fused with a gate of the user's can look like any other gate.

**Test.** `test_each_qubit_is_in_its_place_and_basis` in `tests/reference/test_checkpoint.py`. Its cases without a note gave way to dynamic ones.

**Cost.** A checkpoint in mid-route of a program without that note gives no state, where the guess often gave one. The reference still goes on from it.
