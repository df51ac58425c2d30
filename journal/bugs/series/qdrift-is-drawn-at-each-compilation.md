# A seeded QDrift was drawn anew at each compilation

**This is fixed.**

**How it showed.** A `PauliEvolutionGate` with `synthesis=QDrift(seed=3)` gave two different programs in three compilations, and another in each sweep and each call of a primitive.
An annotated inverse of the gate did not undo it, and [is now refused](qdrift-echo-was-not-the-identity.md). One gate object that was appended three times repeated one draw, where Qiskit makes three.

**Found by.** Not recorded.

**Cause.** The compiler asks a copy of the gate for its definition, since the gate's time may have been changed. The copy shares the caller's `QDrift`, whose generator so moves on.
A first fix kept a draw for each gate object, but sweeps and primitives copy the gates.

**Fix.** `readers/gates/draws.py` keeps, for each circuit object, the state of each generator from before the circuit's first draw. The copies that we make share that record.
A random circuit is always read from a copy, so that each place of a gate has a draw. So one circuit gives one program on every route, and it is that of Qiskit's `decompose()` with the same seed.
Each point of a sweep begins at the same state, and so does not depend on the other points.

**What is as in Qiskit, on purpose.** The first run moves the user's generator on, and a copy that the user makes is a new draw. We tried drawing only from copies of the generator.
Circuits that share one `QDrift` were then all one draw, and so were the steps of one circuit, so that no mean would converge. Two tests failed.
The former expected failure stood in for our copies with `circuit.copy()`. It now calls the Estimator itself, and another test holds the user's copies against Qiskit's draws.

**Test.** `tests/circuit/readers/test_random_formulas.py`.

**Cost.** A copy of each generator while its circuit lives. A random circuit is read twice up to its first draw. An Estimator that is given one circuit object many times, or a sweep that repeats a point, now repeats one draw.
Circuits that share a `QDrift` and are lengthened in turn between runs may use some of the same random numbers. Each is still a true draw.
