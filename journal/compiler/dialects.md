# The exports of other tools

**The problem.** Of about 25 public sets of files, those from Braket, pytket, Stim, ffsim and PennyLane were refused, some with advice that could not work.

| Question | Options | Chosen, and why |
|---|---|---|
| Where do foreign gates live? | Matrices in the library and gates for the full parser, or definitions as text | Text, added to the file where it calls them. All three readers get them from one place, with modifiers and sweeps. To a noise model [each is one gate](statements-as-written.md) |
| Who reads pytket's classical statements? | A third parser, or that of OpenQASM 3 | The latter, after rewriting. Only a file that has such statements goes there, since it takes 2 to 4 ms for each statement |
| Where do a subroutine's bits go? | Borrow one of the file's bits and restore it, or a hidden register | Hidden. A borrowed bit would have to be carried along the chain, and a file may have none |
| How is a QPY list split? | By its bytes, or by loading and saving each circuit | The latter, in the confined child, after the checks of the whole file. Only versions from 16 on say where a circuit ends |
| Do Braket's result pragmas choose the readings? | Yes, or they are passed over | Passed over. A request is made before a file is opened, and a cluster opens it elsewhere |

**Traps on the way from OpenQASM 2 to 3.** `1/2` in an angle would be 0, and `^` no power. `b = a + a` would wrap at the width of `a`, and not at that of `b`.
A program cannot subtract measured bits, so `a - b` becomes a sum with a multiple of 2ⁿ − 1. pytket allows a register called `z`, which Qiskit's loader of OpenQASM 2 does not.

**Checks.** `tests/circuit/readers/dialects/record.py` has each tool export every gate that it has, and records the state from its own simulator. The tools are large and pin their own Qiskit, so the tests use that record.
It showed one wrong result of 0.2: PennyLane writes its `GlobalPhase(φ)`, which is exp(−iφ), as `gphase(φ)`, and we had taken the sign of OpenQASM 3.
Stim 1.16 exports feedback with a register and gates that its file does not declare. That one pattern is mended.

**The backend** was tried with qiskit-experiments 0.14: tomography, randomised benchmarking and quantum volume ran with `backend_run=True`. Without that, qiskit-ibm-runtime 0.52 builds an Aer simulator from the backend's description,
and fails as ours has no coupling map. Giving it one would only make Aer run under our name.

## Rare forms of input, as of release 0.4

A line ends with LF, CR LF or CR. An OpenQASM 2 file that mixes them is refused if a lone CR ends a comment
before a statement, because Qiskit would drop that statement.

A `for` loop gives a long circuit a small file. If its body does not use the loop's variable, it is read as fast as plain gates. One that ramps an angle takes up to six times as long, if its innermost loops only call gates. A gate that the file defines then costs a millisecond for each different angle.

**Qiskit may call a block with the wrong arguments.** It defines the block in terms of the circuit's parameters and loop indices, sorted by name, but calls it with the block's own angles. If those are formulas, or in another order,
the file is another circuit than was exported, as for a `QAOAAnsatz` or a `PauliEvolutionGate` by `t / 2`. So such a call is refused, if the definition has Qiskit's name `_gate_q_0` for a qubit. Save the circuit as QPY, or decompose the block first.

| Refused | Why | Instead |
|---|---|---|
| A state that is given by an integer which Qiskit rounds to 53 bits | Its last bits are lost | Give it by a label, such as `"1000"` |
| A controlled block with such a gate after `reverse_ops()`, in a file or if Qiskit's synthesis of it cannot be confirmed | Qiskit reverses only that synthesis | Reverse the block before adding the control |
| `inverse()` of an `Isometry` or a `UCGate` | Qiskit drops their matrices | Use `inverse(annotated=True)` |
| A file with a `StatePreparation` or an `Isometry` on qubits that may not be in \|0⟩, or with a `UCGate` that has `up_to_diagonal` | What Qiskit makes of these depends on the processor, and is not in the file | Pass the `QuantumCircuit` itself, or save it after `transpile(circuit, basis_gates=["u", "cx"], optimization_level=0)` |

A noise model is also refused for a field that Aer does not write in an error,
an error that names no operation, or two errors for the same operation and qubits.
