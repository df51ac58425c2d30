# A state's overlap with itself was not 1

**Fixed.** Found by an independent test of the numerics, by a model. A truncated state of 200 qubits had 1.0004.

**Cause.** The ket's norm came from the guessed traversal, and all else from exact walks. Amplitudes took their norm from there too.

**Fix.** [Only local readings guess](samples-entered-a-dead-branch.md).

**Test.** `test_a_truncated_state_has_the_norm_1_in_overlaps_and_amplitudes` in `tests/readout/test_traversal.py`.

**Cost.** As there. A bra's own walks already crossed the chain in turn.
