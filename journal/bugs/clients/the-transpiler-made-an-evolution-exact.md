# The transpiler took an evolution for its exact exponential

**This is fixed.** What Qiskit does from level 2 on, for every backend, is in docs/coming-from-aer-or-quimb.md.

**How it showed.** Three steps of `PauliEvolutionGate` with the terms `ZZ`, `XI` and `IX` gave ⟨Z⟩ = -0.39 after `transpile(circuit, Backend(...))`. Aer and the circuit itself give 0.10.
At `optimization_level=1`, steps of `X + Z` gave 0.97 for 0.89.

**Found by.** An independent test of the clients and connectors.

**Cause.** The gate is its product formula, but its `to_matrix()` is the exact exponential. The backend's target had the gate, so Qiskit did not unfold it, and its optimisers merged or dropped it by that matrix.
From level 2 on they do so with some before they unfold anything, for Aer too.

**Fix.** The target no longer has the gate. Of eight small circuits, six were changed at level 2 and two at level 1. Now none is at level 1, and at levels 2 and 3 the same two as for Aer, with Qiskit 2.3.0 and 2.6.3.

**Cost.** A transpiled Heisenberg chain of 20 qubits has 368 gates for 114 with Qiskit 2.6.3. Of six Hamiltonians, one then had more truncation error: 0.030 for 0.019, with XZX + YZY at cap 8. A circuit that is not transpiled is as before.

**What is Qiskit's.** At levels 2 and 3, an evolution on one or two qubits may be dropped if its exponential is only a phase, or merged with the gates beside it. A backend cannot choose the transpiler's first stage,
and the transpiled circuit does not show what it was. A plugin for the translation stage, the earliest that a backend may name, saw an empty circuit.

**Test.** `test_the_transpiler_keeps_an_evolutions_product_formula` in `tests/primitives/test_backend.py`. The next one shows that we run what the transpiler made, and that decomposing first keeps the formula. The test that the transpiler unfolds nothing had an evolution too,
and so demanded the cause. That gate now has a test of its own, of its state and its qubits.
