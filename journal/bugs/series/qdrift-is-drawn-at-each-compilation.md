# A seeded QDrift was drawn anew at each compilation

**How it showed.** A `PauliEvolutionGate` with `synthesis=QDrift(seed=3)` gave two different programs in three compilations.

**Cause.** The compiler asks a copy of the gate for its definition. The copy shared the caller's `QDrift`, whose generator so moved on.

**Fix.** Each compilation draws from one copy of each generator. A copy for each gate would give all steps that share one `QDrift` the same draw, which is a worse formula.

**Test.** `tests/circuit/readers/test_random_formulas.py`.

**Cost.** To average over draws, build the circuit again for each, as in Qiskit.
