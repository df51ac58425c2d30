# A library gate that was inverted twice got its parts' noise

**Fixed for adders and multiplexed rotations, and open for the others.** Found by an independent test of the fixes to circuits, by a model.

**How it showed.** `circuit.inverse().inverse()` changed the values of a `QFTGate` under noise.

**Cause.** Qiskit makes a plain `Gate` of it. Only names that end in `_dg` were compared with the library.

**What failed.** Comparing all plain names too [took the noise from users' blocks](a-renamed-block-lost-its-noise.md), and was undone.

**Fix.** Six plain names are compared: `ucrx`, `ucry`, `ucrz`, `ModularAdder`, `HalfAdder` and `FullAdder`. Such a gate must have the library's definition, and also its angles or its several registers. A block from `to_gate()` has one register, and so stays a block under any name.

**Why the others stay.** We compared the fields of a `QFTGate` that was inverted twice with those of a `Gate("qft", ...)` that has the textbook's definition. The name, the parameters, the register and the definition's automatic name are of one kind in both. So a guess is wrong for one of them, and a refusal would meet a sound block. An `MSGate` or an `InnerProductGate` is as likely to be written by hand. A gate that has lost its arguments, such as a `MultiplierGate`, has only its name left.

**Test.** `test_so_is_an_adder_or_a_multiplexed_rotation_that_is_inverted_twice` in `tests/circuit/readers/test_noise_places.py`. `tests/open_bugs/circuits/gate_inverted_twice_gets_noise.py` shows what is open.

**Cost.** A `Gate` that a user gives one of those six names, and exactly Qiskit's parameters and definition, now counts as Qiskit's gate.
