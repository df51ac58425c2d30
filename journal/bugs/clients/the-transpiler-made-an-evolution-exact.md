# The transpiler took an evolution for its exact exponential

**This is open.**

**How it showed.** Three steps of `PauliEvolutionGate` with the terms `ZZ`, `XI` and `IX` gave ⟨Z⟩ = -0.39 after `transpile(circuit, Backend(...))`. Aer and the circuit itself give 0.10.
At `optimization_level=1`, steps of `X + Z` gave 0.97 for 0.89.

**Found by.** A tester of the clients and connectors.

**Cause.** The gate is its product formula, but its `to_matrix()` is the exact exponential. The backend's target has the gate, so Qiskit does not unfold it, and its optimisers merge or drop it by that matrix.
From level 2 on they do so with some before they unfold anything, for Aer too.

**What was tried.** Taking the gate out of the target mends level 1, and leaves at levels 2 and 3 only what Aer has too. But a Heisenberg chain of 20 qubits then has 368 gates for 114. That fix is left to try.

**Test.** `test_the_transpiler_keeps_an_evolutions_product_formula` in `tests/primitives/test_backend.py`.
