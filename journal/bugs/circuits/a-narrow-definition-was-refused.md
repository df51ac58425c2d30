# A definition with fewer qubits than its gate was refused

**This is fixed.**

**How it showed.** Such a gate ran by itself. Under a noise model it raised a bare `ValueError`, and under an annotated modifier it was refused with "zip() argument 2 is longer".
Qiskit's `MCXVChain(3, dirty_ancillas=True)` is one: its definition has four of its five qubits.

**Found by.** An independent test of the clients, by a model.

**Cause.** `definition_of` let a narrower definition through, but its callers pair each of the gate's qubits with one of the definition's.

**Fix.** `definition_of` adds idle qubits at the end of a copy. Making each caller lenient would have had to be repeated in every new one.

**Test.** `test_a_definition_that_is_narrower_than_its_gate_leaves_the_last_qubits_alone` and `test_the_parts_of_a_narrow_definition_get_noise`.

**Cost.** A shallow copy of such a definition each time that it is read.
