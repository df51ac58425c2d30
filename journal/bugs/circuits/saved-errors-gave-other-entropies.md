# An error that was saved as QPY gave other entropies

**How it showed.** Aer's `reset_error` on half of a Bell pair gave a mean entropy of 1 from a file, and 0 from the circuit.

**Found by.** An independent test of the readers' fixes, by a model.

**Cause.** Aer saves Kraus operators of its own choice. Different errors have the same ones, so no reader can tell which was meant.

**Fix.** Entropies and spectra of such a file are refused, unless the error is one unitary. Means and samples depend only on the mixed state, and still run.

**Test.** `test_an_error_that_was_saved_as_qpy_gives_means_but_no_entropies`, in `tests/circuit/dynamic/test_noise.py`.

**Cost.** A saved Pauli error, for which the guess was right, is refused too. `CompileOptions` has one more field.
