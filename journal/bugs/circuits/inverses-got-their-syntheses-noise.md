# The inverse of a library gate got the noise of its synthesis

**How it showed.** With noise only on `h`, `QFTGate(3)` and then its `inverse()` gave Z = 0.49 for 1.

**Found by.** An independent test of the readers' fixes, by a model.

**Cause.** Qiskit makes a plain `Gate` of such an inverse, which looked like the user's block.

**Fix.** `gates/inverses.py` knows it by its name and its definition. Comparing definitions as they are failed for `ucry`, whose inner block is numbered anew each time, so they are unfolded.

**Test.** `test_the_inverse_of_a_library_gate_is_one_gate`, in `tests/circuit/readers/test_noise_places.py`.

**Cost.** Under a noise model, Qiskit builds such a gate once more. An inverse that has lost its gate's arguments, as that of an `AndGate` with flags has, still counts as a block.

**What failed on the way.** The first version also took names without `_dg`, for an inverse of an inverse. An independent test by a model showed that a `qft` written by hand then lost its noise. Now the name must end in `_dg`, so a gate that was inverted twice counts as a block. The inverse of a user's `qft` is known by the name that `to_gate()` gives its definition. See `test_a_fourier_transform_by_hand_has_the_noise_of_its_parts`.
