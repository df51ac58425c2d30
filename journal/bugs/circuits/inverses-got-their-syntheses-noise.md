# The inverse of a library gate got the noise of its synthesis

**How it showed.** With noise only on `h`, `QFTGate(3)` and then its `inverse()` gave Z = 0.49 for 1.

**Found by.** An independent test of the readers' fixes, by a model.

**Cause.** Qiskit makes a plain `Gate` of such an inverse, which looked like the user's block.

**Fix.** `gates/inverses.py` knows it by its name and its definition. Comparing definitions as they are failed for `ucry`, whose inner block is numbered anew each time, so they are unfolded.

**Test.** `test_the_inverse_of_a_library_gate_is_one_gate`, in `tests/circuit/readers/test_noise_places.py`.

**Cost.** Under a noise model, Qiskit builds such a gate once more. An inverse that has lost its gate's arguments, as that of an `AndGate` with flags has, still counts as a block.
