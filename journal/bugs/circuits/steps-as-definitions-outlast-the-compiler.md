# Steps that are definitions outlast the compiler

**How it showed.** A circuit of 1,500 qubits and 3 million gates was refused after 900 s of compiling, in one run on a shared core. Each step was a gate definition, as Qiskit exports a `PauliEvolutionGate`. Written flat, it ran in 14 s. A fiftieth took 21 and 26 s against 0.7 s, so a faster core may get through.

**Who found it.** An independent test of the clients, by a model. Commit 7a6028b3 has it too.

**Cause.** `_unfold` in `circuit/readers/bulk.py` places each call of a body by itself.

**Fix.** All steps of one shape are placed at once: see [awkward-forms.md](../../compiler/awkward-forms.md).

**Test.** `tests/circuit/readers/test_forms_read_in_bulk.py` holds the digests, and `python -m benchmarks.slow_paths definitions` has the time.

**Cost.** None.
