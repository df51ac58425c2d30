# With a noise model, the inverse of an isometry was refused

**How it showed.** With any noise model, `inverse(annotated=True)` of an `Isometry` could be refused as "nested too deeply".

**Found by.** Not recorded.

**Cause.** The model opens such a gate down to the factors of its synthesis. One of them was a phase, as a unitary on no qubit, whose synthesis was itself again.

**Fix.** A unitary on no qubit is defined as its phase.

**Test.** `test_an_annotated_inverse_under_a_noise_model` in `tests/circuit/readers/gates/test_preparations.py`.

**Cost.** None.
