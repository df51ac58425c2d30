# A checkpoint was saved as a state with two qubits exchanged

**Fixed.** Found by an independent test of the operator's tools, by a model. Of a dynamic circuit with a distant gate, Z of qubit 0 was 0.362 for 0.955.

**Cause.** Dynamic programs did not note which gates exchange their qubits. So each gate was judged by its first matrix, which misses a swap within a recipe. Two misses cancelled, and the check at the end passed.

**Fix.** The compiler notes exchanges in dynamic programs too. An older dynamic program gives no state in mid-route. An older unitary one is still judged, but is believed only if just as many gates look like swaps as it has.

Deleting the judging was tried first, since a swap that is fused with a gate of the user's can look like any other. But then no half-done routed run of an earlier release gave its state, as `tests/release/test_run_folders.py` showed.
What is left could be fooled only if the user's own gates hide just as many swaps as they feign, and still bring every qubit home.

**Test.** `test_each_qubit_is_in_its_place_and_basis` in `tests/reference/test_checkpoint.py`.

**Cost.** Fewer checkpoints of older programs give a state. The reference still goes on from each.
