# Another translation stage ignored a backend's start

**Fixed by a refusal.** Found by an independent test of the fixes to circuits, by a model.

**How it showed.** After `transpile(circuit, backend, translation_method="translator")`, an `mcx` no longer flipped its target. The counts were 1101111 for 1111111.

**Cause.** That option replaces [the stage that tells Qiskit of the start](transpiling-ignored-a-backends-start.md).

**Fix.** A backend can also name its scheduling stage. Ours refuses such a call unless it has `qubits_initially_zero=False`.

**What failed.** Clearing that flag there gave the right counts only at level 2, since the translation is built earlier. And the stage cannot refuse only the circuits that are harmed: its passes see no record of borrowed ancillas.

**Test.** `test_another_translation_must_be_told_of_the_start` in `tests/primitives/test_backend.py`.

**Cost.** Such a call needs that option, also for a circuit that borrows no qubit. There is one more entry point, so a checkout needs `make` again. [Calls that use neither stage](a-transpiler-leaves-no-trace-for-a-start.md) stay open.
