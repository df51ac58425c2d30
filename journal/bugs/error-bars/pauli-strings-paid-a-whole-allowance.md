# Pauli strings paid the compiler's whole allowance

**How it showed.** Twelve rotations about Pauli strings on 6 qubits gave an energy that was exact to 1e-13, and missed the Estimator's precision of 1e-6 at any settings. Commit 7a6028b3 met it.

**Found by.** An independent test of the fixes to error bars, by a model.

**Cause.** [The floor](what-the-compiler-cleared.md) charged 2e-9 to any program with such strings, even if no window of them had been rewritten.

**Fix.** The compiler adds up how far each rewritten window is from its gates, and the header has that as `symmetry.rewritten`. The energy's bar is now 2.4e-10. A stored program that lacks the field still pays the allowance.
So do fans, 1e-10, and routing, 1e-12 for each gate up to 1e-9.

**Test.** `tests/results/test_evidence.py`.

**Cost.** Programs with Pauli strings have another digest. Their gates are the same.
