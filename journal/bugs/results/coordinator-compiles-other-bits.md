# A coordinator with another processor compiled other bits under an equal fingerprint

**This bug is only partly fixed, and so is open.**

**How it showed.** With `sin` in a file's angles, and a coordinator without FMA, ⟨Z⟩ differed from the reference's by 0.24 after hard
truncation.

**Cause.** The C library's functions, Qiskit and LAPACK round by the processor, and only the nodes' fingerprint was looked at.

**Fix.** The readers of OpenQASM have functions of their own (`readers/functions.py`), which Qiskit's loader is given too. All of Qiskit's standard gates get matrices that are
the same everywhere, for any angle. For any source but plain OpenQASM, and for lists, the job also records the coordinator's fingerprint. If that is not the nodes',
the result's `arithmetic` names both.

States, wide unitaries, and controls and powers of matrices are synthesised with decompositions of our own (`readers/gates/algebra.py`), which use only
+, -, ×, / and roots, in a fixed order. With `initialize` and twelve unitaries on 5 qubits at a cap of 4, a coordinator without FMA gave a truncation error of 16.96
against the reference's 16.71. Now the two have the same bits. Of 13 kinds of gate that are given by numbers, 10 gave another program without the processor's
vector instructions, and now none does. OpenBLAS was not made to change its kernel in that test. That it no longer shapes these gates was checked by reading.

**Test.** `tests/circuit/readers/test_functions.py`, whose last test is expected to fail, `tests/circuit/readers/gates/test_algebra.py`, and `tests/service/test_compiling_host.py`.

**Cost.** A field in a job's record. A function or a power takes tens of microseconds for each new argument, and the last bits of such
angles change. So do those of `r`, `xx_plus_yy` and `xx_minus_yy`.

A fourth native module. Synthesised gates are other gates than before, so a truncated result with them changes. The synthesis of a dense unitary takes longer: 3.4 s for 1.6 s
on 8 qubits, 16 s for 7 s on 9, and 75 s for 43 s on 10. So one on 12 qubits may now pass a cluster's `compile_s`. Its error on 8 qubits is 2e-13, and was 9e-14.

**Still open.** Some numbers still come from Qiskit, SciPy or the C library. `StatePreparation` and `Isometry` keep Qiskit's synthesis where it is right, since that fixes
what they do to other inputs than |0…0⟩; 300 such states gave two programs. So may `HamiltonianGate`, Qiskit's other computed matrices and definitions, noise models, expressions of
parameters, and `^` in an OpenQASM 2 file that Qiskit loads. Such a result equals the reference's only for the same program.

**What failed.**

- Rounding the synthesised gates to a grid. A decomposition is not unique, and the last bit picks one: entries differed by up to 1.7. Of 7,111 gates from three unitaries on 6 qubits,
  52,694 numbers still differed on a grid of 2⁻⁴⁶, and 52,638 on one of 2⁻²⁶.
- Binding the run to the coordinator's fingerprint. It would wait for ever wherever the login node is of another kind than the workers. Refusing it would do the same harm.

**What is left to try.** `algebra.py` can give a `HamiltonianGate` and the Kraus operators of a noise model their matrices. `StatePreparation` on qubits that are still |0⟩ could use our
own synthesis, if the reader knew that they are. Elsewhere Qiskit's choices would have to be copied. The one fix for all of it is that a node compiles, which needs Qiskit there, a node to be
up at submission, and a second check of what it returns. Giving the reference the job's own program would need a call that fetches it, and would leave the two programs different.
