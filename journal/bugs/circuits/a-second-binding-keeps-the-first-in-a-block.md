# A second binding keeps the first one's values in a block

**A property of the input, which the porting guide lists.** Found by a model, while fixing [sweeps of such circuits](a-binding-reached-other-circuits.md).

**How it shows.** A loop holds a `to_gate()` block with the angle t. After `assign_parameters([0.3])`, the copy from `assign_parameters([0.7])` turns by 0.3.

**Cause.** Qiskit shares the block among the copies. The first binding overwrites its definition, and the second only its list of parameters.

**What was tried.** Comparing a gate's parameters with its instruction's finds every other case, but here they agree. So we looked for any other trace. A block with `rxx(t)` was bound to 0.25 and then to 0.5, and one with `rxx(t/2)` only to 0.5. In Qiskit 2.6.3 the two circuits are equal, and so are their gates' fields: the parameter 0.5, and the plain number 0.25 in the definition. The second is sound, so a refusal would meet any block in control flow that was bound once.

**Test.** `tests/frontend/test_indistinguishable_inputs.py` shows that the two circuits are equal, and that Aer gives our value.
