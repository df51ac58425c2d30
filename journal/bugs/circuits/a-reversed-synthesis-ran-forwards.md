# A reversed synthesis ran forwards

**How it showed.** After `reverse_ops()`, a `StatePreparation`, `Isometry` or `UCGate` had other values than Qiskit's state vector.

**Found by.** A reading of the journal, by a model.

**Cause.** If something has asked for the gate's definition, Qiskit reverses that and keeps the numbers. We went by the numbers.

**Fix.** Such a gate runs by its definition, if Qiskit has added `_reverse` to its name an odd number of times.

**Test.** `test_a_reversed_synthesis_runs_backwards_as_in_qiskit`, in `tests/circuit/readers/gates/test_definitions.py`.

**Cost.** None. A gate that was renamed afterwards [still went by its numbers](a-renamed-reversed-gate-ran-forwards.md).

**What failed on the way.** The first fix missed a controlled `StatePreparation` on fresh qubits, which went by its base gate.

**Left as it is.** A reversed `PauliEvolutionGate` runs by its definition, as any such gate does, though Qiskit's state vector takes its matrix.
