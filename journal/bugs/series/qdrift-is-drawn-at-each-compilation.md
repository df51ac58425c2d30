# A seeded QDrift is drawn anew at each compilation

**This is open for copies of a circuit,** such as sweeps and primitives make. Each program is a true draw of the formula, but two runs differ, as two calls of Qiskit's `transpile` do.

**How it showed.** A `PauliEvolutionGate` with `synthesis=QDrift(seed=3)` gave two different programs in three compilations. An annotated inverse of the gate did not undo it.

**Cause.** The compiler asks a copy of the gate for its definition, since the gate's time may have been changed. The copy shares the caller's `QDrift`, whose generator so moves on.

**Fix.** `readers/gates/draws.py` keeps the generator's state from before each gate's first draw. So one circuit object gives one program, on a cluster as in the reference.

**Why the rest is open.** The compiler could leave the generator alone, and draw from a copy of it. But a copy of a gate cannot be told from a new gate with the same `QDrift`.
A hundred circuits that share one, to be averaged, would then all be one draw, and their mean would be wrong with no warning. That is worse. `decompose()` draws once and for all.

We also considered tying only our own copies, those of sweeps and primitives, to the gate that they were made from. That cannot reach a copy that the user makes, which has the same attributes as a new gate.
And it has the same fault: a sweep that repeats one time, or an Estimator that is given one circuit many times, averages over draws today, and would then repeat one.
Qiskit's own `assign_parameters` also gives a new draw at each point. A sweep whose parameters lie outside the gate keeps one draw, at all points and in each run.

**Test.** `tests/circuit/readers/test_random_formulas.py`, whose last test is expected to fail.

**Cost.** A copy of a generator for each such gate, while it lives.
