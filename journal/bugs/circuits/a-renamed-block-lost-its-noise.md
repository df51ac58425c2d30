# A block that was renamed `qft` lost its noise

**Fixed.** Found by an independent test of the fixes to sweeps and series, by a model. It gave 0 for −0.479.

**Cause.** It passed for a `QFTGate` that was inverted once or twice, since its definition had another name than the gate.

**Fix.** A plain name is the user's. For `qft_dg`, the sign is now that the definition was given any name: `to_gate()` gives one, and Qiskit's synthesis does not. That sign would not do for plain names, as a `Gate` whose definition is set by hand lacks it too.

**Test.** `test_a_fourier_transform_that_is_named_afterwards_has_the_noise_of_its_parts` in `tests/circuit/readers/test_noise_places.py`. `test_the_inverse_of_a_library_gate_is_one_gate` no longer inverts twice.

**Cost.** [A gate that is inverted twice](a-gate-inverted-twice-got-noise.md) gets its parts' noise again.
