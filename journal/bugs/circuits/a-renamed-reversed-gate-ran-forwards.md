# A reversed gate ran forwards once it was renamed

**How it showed.** After `reverse_ops()` and a new name, a `StatePreparation`, `Isometry` or `UCGate` was off from Qiskit's state vector by 0.41, 1.21 and 1.39.

**Found by.** A model's reading of [the earlier fix](a-reversed-synthesis-ran-forwards.md), which had left it.

**Cause.** Only the suffix of the gate's name told that its definition had been turned round.

**Fix.** The definition is asked too. The first two hold one block, which Qiskit reverses and renames with them. A `UCGate` is held against the definition that its numbers give. A controlled preparation that was renamed no longer goes by its base.

**Test.** `test_a_new_name_does_not_hide_that_a_synthesis_was_reversed`, in `tests/circuit/readers/gates/test_definitions.py`.

**Cost.** One more synthesis by Qiskit for a `UCGate` that already has a definition.

**Left as it is.** A *controlled* preparation on fresh qubits that is reversed, and then given back exactly its first name, still runs forwards. Its parts have no names, and to tell would take Qiskit's whole synthesis for every such gate.
