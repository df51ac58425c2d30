# A transpiler leaves no trace of what a start needs

**A property of the input, which the porting guide lists.** Suspected by an independent test of the clients, by a model. Both cases repeat.

**How it showed.** A `Sampler` put its start on other qubits of a circuit that was transpiled twice. And an `mcx` that `transpile(basis_gates=...)` had lowered was wrong from a start that had its idle qubits at 1.

**Cause.** A second `transpile` takes the device's qubits for the user's, and replaces the layout. Lowering takes idle qubits for ancillas in 0, unless it is told otherwise.

**What was tried.** We looked for a trace in the circuit that reaches us. After six kinds of second `transpile`, its layout was that of the second alone, or none. Its registers and metadata were those of a circuit that was written by hand. The lowered `mcx` has no layout and no metadata. Each is thus a sound circuit with another meaning, and to refuse it would refuse sound input. Only a call that names our backend runs any code of ours, and that code does not see an `Estimator`'s start.

A second look made both points exact. A circuit of measurements that was laid out and then transpiled again has no layout and no metadata, and equals one that was written by hand. And with a backend that named a stage of ours, neither `transpile(target=backend.target)` nor `transpile(basis_gates=...)` called that stage. So no fix is possible for those. A call with the backend and a `translation_method` does reach a stage of ours, and [is now refused](another-translation-ignored-a-backends-start.md), unless it replaces that stage too.

**Test.** `tests/frontend/test_indistinguishable_inputs.py` shows that each equals a sound circuit, and that Aer gives our counts. It shows the same of an OpenQASM file whose qubits a transpiler has only permuted, and of a served shard of b0c0a14 that its user has renamed. P99 now speaks of shards under their own names.
