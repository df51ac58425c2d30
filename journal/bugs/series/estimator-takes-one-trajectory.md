# The Estimator took one trajectory if a custom gate held a reset

**How it showed.** A gate whose definition calls `initialize` gave 1 ± 0 for 0.

**Found by.** The outside review of b0c0a14.

**Cause.** Any `Gate` was taken for unitary.

**Fix.** Only standard gates, `UnitaryGate` and `PauliEvolutionGate` are. For all else the compiler is asked.

**Test.** `tests/primitives/test_primitives.py`.

**Cost.** A pub with a custom gate is compiled once more.
