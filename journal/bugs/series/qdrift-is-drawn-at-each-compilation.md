# A seeded QDrift is drawn anew at each compilation

**This is open.** Each program is a true draw of the formula, but two runs of one circuit object differ.

**How it shows.** A `PauliEvolutionGate` with `synthesis=QDrift(seed=3)` gave two different programs in three compilations.

**Cause.** The compiler asks a copy of the gate for its definition. The copy shares the caller's `QDrift`, whose generator so moves on.

**Why it is open.** A copy of the generator for each gate would give all steps that share one `QDrift` the same draw, which is a worse formula. One copy for
each compilation would have to reach every place that asks for a definition. `decompose()` draws once and for all.

**Test.** `tests/circuit/readers/test_random_formulas.py`, which is expected to fail.
