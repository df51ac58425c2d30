# A coordinator with another processor compiled other bits under an equal fingerprint

**This is fixed.** The last section has the ending.

**How it showed.** With `sin` in a file's angles, and a coordinator without FMA, ⟨Z⟩ differed from the reference's by 0.24 after hard
truncation.

**Found by.** The outside review of b0c0a14.

**Cause.** The C library's functions, Qiskit and LAPACK round by the processor, and only the nodes' fingerprint was looked at.

**Fix.** The readers of OpenQASM have functions of their own (`readers/functions.py`), which Qiskit's loader is given too. All of Qiskit's standard gates get matrices that are
the same everywhere, for any angle. For any source but plain OpenQASM, and for lists, the job also records the coordinator's fingerprint. If that is not the nodes',
the result's `arithmetic` names both.

States, wide unitaries, and controls and powers of matrices are synthesised with decompositions of our own (`readers/gates/algebra.py`), which use only
+, -, ×, / and roots, in a fixed order. With `initialize` and twelve unitaries on 5 qubits at a cap of 4, a coordinator without FMA gave a truncation error of 16.96
against the reference's 16.71. Now the two have the same bits. Of 13 kinds of gate that are given by numbers, 10 gave another program without the processor's
vector instructions, and now none does. OpenBLAS was not made to change its kernel in that test. That it no longer shapes these gates was checked by reading.

The same holds for what Qiskit would compute after it has loaded a circuit:

- `HamiltonianGate`, `RVGate`, `DiagonalGate`, a small `QFTGate`, and standard gates under a modifier or an open control (`readers/gates/matrices.py`).
- Functions and powers of parameters, in sweeps, loops and OpenQASM 3 inputs (`formulas.py`), unless a step is complex. `^` in OpenQASM 2 becomes a call of our own function.
- The chances of Pauli-Lindblad noise. Kraus operators already came from our own products.
- A `StatePreparation` or an `Isometry` whose qubits are untouched or have just been reset, also in a block or under controls (`preparations.py`), and any square `Isometry`.

About 100 of Qiskit's gates were saved as QPY, each in nine ways such as inverted or controlled, and compiled again with a C library that is a last bit off. 115 files gave another program.
Now 2 do: an inverse and a root of a `StatePreparation`.

What is left is Qiskit's choice: see below. `bondchain submit` now compiles a QPY file with a `StatePreparation`, an `Isometry` or a `UCGate` itself, also in a list or a sweep, as `run` and the primitives always did.
So the cluster runs the gate that Qiskit and `bondchain reference` give on the user's own machine, whatever the coordinator's processor.

**Test.** `tests/circuit/readers/test_functions.py`; in `tests/circuit/readers/gates/`, `test_same_bits.py`, `test_algebra.py`, `test_matrices.py`,
`test_formulas.py` and `test_preparations.py`; and `tests/service/test_compiling_host.py`.

**Cost.** A field in a job's record. A function or a power takes tens of microseconds for each new argument, and the last bits of such
angles and matrices change. Functions are rounded to the nearest float, and the C library rounds about one result in 700 otherwise. A point of a sweep then has another last bit than `assign_parameters` gives it.
A fourth native module. Synthesised gates are other gates than before, so a truncated result with them changes. The synthesis of a dense unitary takes
twice as long as with LAPACK: see [its times](../gates/a-dense-state-was-refused.md). A dense `StatePreparation` takes twice as many gates as Qiskit's, and one with little entanglement far fewer.
A program that begins with one must now start from |0…0⟩. For another start, give the circuit itself.
`bondchain submit` takes as long as compiling such a file does, and sends its program.

**What release 0.2 left open.** A `StatePreparation` or an `Isometry` of up to 12 qubits keeps Qiskit's synthesis on qubits that may not be in |0⟩, and so does its inverse. So does a `UCGate` with `up_to_diagonal`.
Qiskit documents no meaning for those inputs, but its `Statevector` gives them one, which users compare with. So two machines with different processors may compile one file to different gates.
A coordinator is one of them only if the QPY file is uploaded with `Client.submit` or over HTTP, and the result then names its fingerprint.

No fix can keep that meaning, because it is not one meaning. Without FMA, Qiskit's own `Statevector` of a `StatePreparation` on a generic input moved by more than 1 for 3 of 40 random states on 4 qubits,
5 of 40 on 6, and 4 of 6 on 8. A program that is the same on both processors must disagree with Qiskit on one of them.

A few of Qiskit's gates still get angles from the C library or LAPACK, such as `UniformSuperpositionGate`, `ExactReciprocalGate` and `PiecewiseChebyshevGate`. Qiskit cannot read them back from QPY,
so no coordinator compiles them. The weights of a Suzuki formula of order 4 and above are a few fixed powers, which Qiskit also takes from the C library.

**What failed.**

- Making Qiskit's choices with our own arithmetic, at least where two processors agree. Its method takes phases at a branch cut, so the last bit picks the gate. Changing the
  amplitudes by one last bit gave quite another gate for 9 of 30 complex states on 3 qubits, 22 on 4 and all 30 on 5, and for 25 of 30 positive ones on 5. Any other rounding would do the same.
- Rounding the synthesised gates to a grid. A decomposition is not unique, and the last bit picks one: entries differed by up to 1.7. Of 7,111 gates from three unitaries on 6 qubits,
  52,694 numbers still differed on a grid of 2⁻⁴⁶, and 52,638 on one of 2⁻²⁶.
- Binding the run to the coordinator's fingerprint. It would wait for ever wherever the login node is of another kind than the workers. Refusing it would do the same harm.
- Our own meaning on all inputs. That is a change of one line, and the expected failure then passes. But 17 tests that compare with Qiskit's `Statevector` fail. It would trade a difference
  between two kinds of processor, which the result names, for one from Qiskit on every machine, which nothing would name.

Refusing only where the gate is Qiskit's choice and the fingerprints differ would not be sound. At submission no node need be up, and any may join later. And the reference may be run on a third machine.

## The ending: a file that leaves a choice is refused

We had held that nothing was left to try, and that a refusal would take too much away. That judged the bug by circuits whose answer hangs on the choice, which have no one right answer.
But it also hit circuits whose answer no choice may change. A round of amplitude amplification on 5 qubits was transpiled and saved as QPY. The transpiler had unfolded the inverse in the way of the saving machine,
and had left the gate itself to be chosen again. Compiled on an older processor, 6 of 40 were wrong, down to a fidelity of 0.71.

| Option | Outcome |
|---|---|
| Choose on the machine that submits, as 0.2 did | Wrong whenever another kind of machine has saved the file |
| Our own synthesis on all inputs | A fidelity of 0.97 even on one machine, since the unfolded inverse is Qiskit's |
| Refuse the gate in a file, wherever it leaves a choice | Chosen. An object is read by the Qiskit that built it, and keeps that meaning |

`readers/gates/choices.py` refuses it at the two places where the choice would be made, so it is found at any depth, and on every route. The search of QPY's bytes in `frontend/remote.py` is gone, and so is compiling
a list without its seeds. Qiskit 2.6.3 cannot load an `Isometry` or a `UCGate` from QPY at all, so for those the rule only guards other versions.

The second row showed a wrong answer for objects too. Above 12 qubits, and where Qiskit's synthesis is wrong, the gate *is* our own, and its unfolded inverse was Qiskit's. The backend's target now keeps the inverse whole.

`COMPILER_EDITION` was not raised. A waiting program of 0.2 is what the compiling machine's Qiskit makes of that file, and the store cannot tell the few that hold such a gate. All waiting runs would have had to be submitted again. The changelog names the case.

**Test.** `tests/circuit/readers/gates/test_choices.py`, which also follows both pieces of advice; `test_a_file_that_leaves_a_choice_is_refused_on_every_route` in `tests/service/test_compiling_host.py`;
`test_a_transpiled_inverse_undoes_a_state_whose_synthesis_is_our_own` in `tests/primitives/test_backend.py`.

**Cost.** Some files that were right are refused: those whose qubits are back in |0⟩ by the circuit's own doing, or are 0 in `--start-bits`.
