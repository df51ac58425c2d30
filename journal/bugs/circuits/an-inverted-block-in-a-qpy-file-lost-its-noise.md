# An inverted block in a QPY file lost its noise

**This is fixed.**

**How it showed.** A textbook `qft`, inverted, gave Z = 0 for -0.479.

**Found by.** An independent test of the fixes to circuits, by a model.

**Cause.** An earlier fix told a user's block from the inverse of Qiskit's gate by its definition's name, which QPY forgets.

**Fix.** Where the file cannot tell, and the parts would get noise, it is refused.

**Test.** `test_a_file_that_cannot_tell_a_block_from_such_an_inverse_is_refused_if_it_matters`.

**Cost.** So is a QPY file with the inverse of a real `QFTGate`, under such a model.
