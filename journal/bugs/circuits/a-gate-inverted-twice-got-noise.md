# A library gate that was inverted twice got its parts' noise

**Fixed for adders and multiplexed rotations. The others are refused.** Found by an independent test of the fixes to circuits, by a model.

**How it showed.** `circuit.inverse().inverse()` changed the values of a `QFTGate` under noise.

**Cause.** Qiskit makes a plain `Gate` of it. Only names that end in `_dg` were compared with the library.

**What failed.** Comparing all plain names too [took the noise from users' blocks](a-renamed-block-lost-its-noise.md), and was undone.

**Fix.** Six plain names are compared: `ucrx`, `ucry`, `ucrz`, `ModularAdder`, `HalfAdder` and `FullAdder`. Such a gate must have the library's definition, and also its angles or its several registers. A block from `to_gate()` has one register, and so stays a block under any name.

**Why the others are refused.** We compared the fields of a `QFTGate` that was inverted twice with those of a `Gate("qft", ...)` that has the textbook's definition. The name, the parameters, the register and the definition's automatic name are of one kind in both. So a guess is wrong for one of them, and a refusal would meet a sound block. An `MSGate` or an `InnerProductGate` is as likely to be written by hand. A gate that has lost its arguments, such as a `MultiplierGate`, has only its name left. We first left that open. But a wrong answer is worse than a refusal that `decompose` ends, so a gate that may be either is now refused, if its parts have noise and `to_gate()` has not named its definition.

**Test.** `test_an_adder_or_a_multiplexed_rotation_that_is_inverted_twice_is_one_gate` in `tests/circuit/readers/test_noise_places.py`. For the refusal, `test_a_library_gate_that_is_inverted_twice_is_refused_only_if_its_parts_have_noise`.

**Cost.** A `Gate` that a user gives one of those six names, and exactly Qiskit's parameters and definition, now counts as Qiskit's gate.
A block that was renamed `qft`, and has exactly Qiskit's definition, must be decomposed.
