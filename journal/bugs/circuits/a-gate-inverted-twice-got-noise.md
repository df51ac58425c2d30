# A library gate that was inverted twice got its parts' noise

**This is open again:** the fix below [took the noise from users' blocks](a-renamed-block-lost-its-noise.md), and is undone. `tests/open_bugs/circuits/gate_inverted_twice_gets_noise.py` shows it.

**How it showed.** `circuit.inverse().inverse()` changed the values of a `QFTGate` under noise.

**Found by.** An independent test of the fixes to circuits, by a model.

**Cause.** Only names that end in `_dg` were compared with the library.

**Fix.** The plain names are too. A gate in a QPY file, a standard one, and one that has lost its arguments stay blocks.

**Test.** `test_the_inverse_of_a_library_gate_is_one_gate`, which has this case again.

**Cost.** None.
