# With a Qiskit before 2.6, a saved `qft_dg` got the wrong noise

**Who found it.** A model, in tracing two tests that did not raise with Qiskit 2.3.

**How it showed.** A QPY file with `QFTGate(3).inverse()` gave the gate's parts noise, where the `QuantumCircuit` itself gave them none.
With 2.4 and 2.5 it was the other way round: a user's block named `qft_dg` passed for Qiskit's gate.

**Cause.** We tell the two by the definition's `name` and `_base_name`. The loader of 2.6 forgets both, and such a file is refused if the answer depends on it.
That of 2.3 makes both the saved name, and those of 2.4 and 2.5 restore only `name`. The version that wrote the file does not matter.

**Fix.** After an older loader we forget the name too, so every version refuses the same files. The first guess was that the tests were only too strict, as their own block does run rightly with 2.3.
A user may also load a file and pass the circuit. A definition with the gate's own name is now always the user's. With 2.3, a loaded gate has an attribute `condition`, and one that also has a numbered name is refused.
The first try took that attribute alone for the sign of a file, and so refused sound blocks, as `to_gate()` sets it too.

**What is left.** With 2.4 or 2.5, if you load the file yourself, a block that is exactly Qiskit's transform, and was renamed `qft` after `to_gate()` and then inverted, gets no noise. It differs from Qiskit's gate in nothing that we could find.

**Tests.** `test_a_file_with_the_librarys_inverse_is_refused_if_its_parts_have_noise` and the test before it, in `tests/circuit/readers/test_noise_places.py`, under `make oldest`. What is left has `test_a_renamed_and_inverted_block_that_the_user_loads_has_its_parts_noise_or_is_refused`.
It passes with 2.3.0 and 2.6.3, and is a strict expected failure with 2.4 and 2.5. CI has neither of those, so we ran it by hand with 2.4.2 and 2.5.2.

**Cost.** With Qiskit 2.3, a file with a user's block of such a name is refused if its parts get noise, as with 2.6. It used to run rightly. So did, with 2.3 only, an unnamed block that is exactly Qiskit's inverse and is renamed `qft_dg`.
