# A sweep ignored its values after one `assign_parameters`

**Fixed.** Found by an independent test of the clients and connectors, by a model. With a `PauliEvolutionGate` in a loop, every point had the value that had been tried before: 0.825 for 0.98, 0.54 and −0.416.

**Cause.** Qiskit shares the Python objects inside control flow among all copies of a circuit, and binds them in place. Only the instruction around a gate keeps its own parameters, and we asked the gate.

**Fix.** `readers/gates/shared.py` compares the two wherever a block is opened. A gate that follows from its parameters is made again, so sweeps and lists of bound copies are right. A `to_gate()` block has lost its expressions, and is refused. Outside control flow a gate's own numbers still count, since users set those by hand.

**Test.** `tests/circuit/readers/gates/test_shared.py`.

**Cost.** One more look at each block's instructions. One case leaves no trace: the latest of several bound copies has its own numbers in both places, and the first copy's in its definition. Qiskit's own gates are defined again and compared. But nothing tells such a block of the user's from one that was built so, and [that stays open](a-second-binding-keeps-the-first-in-a-block.md).
