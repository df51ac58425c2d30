# A coordinator with another processor compiled other bits under an equal fingerprint

**This bug is only partly fixed, and so is open.**

**How it showed.** With `sin` in a file's angles, and a coordinator without FMA, ⟨Z⟩ differed from the reference's by 0.24 after hard
truncation.

**Cause.** The C library's functions, Qiskit and LAPACK round by the processor, and only the nodes' fingerprint was looked at.

**Fix.** The readers of OpenQASM have functions of their own (`readers/functions.py`), which Qiskit's loader is given too. All of Qiskit's standard gates get matrices that are
the same everywhere, for any angle. For any source but plain OpenQASM, and for lists, the job also records the coordinator's fingerprint. If that is not the nodes',
the result's `arithmetic` names both.

**Test.** `tests/circuit/readers/test_functions.py`, whose last test is expected to fail, and `tests/service/test_compiling_host.py`.

**Cost.** A field in a job's record. A function or a power takes tens of microseconds for each new argument, and the last bits of such
angles change. So do those of `r`, `xx_plus_yy` and `xx_minus_yy`.

**Still open.** Of 36 kinds of source, compiled with and without the processor's vector instructions, 8 gave two programs, and now 2 do: states and wide unitaries, which are
synthesised. Other things go through Qiskit or the C library too: powers of gates, noise models, expressions of parameters, and `^` in an OpenQASM 2 file that Qiskit loads.
Such a result equals the reference's only for the same program.

**What failed.**

- Rounding the synthesised gates to a grid. A decomposition is not unique, and the last bit picks one: entries differed by up to 1.7. Of 7,111 gates from three unitaries on 6 qubits,
  52,694 numbers still differed on a grid of 2⁻⁴⁶, and 52,638 on one of 2⁻²⁶.
- Binding the run to the coordinator's fingerprint. It would wait for ever wherever the login node is of another kind than the workers. Refusing it would do the same harm.

**What is left to try.** The coordinator cannot compute as a processor does whose instructions it lacks. So either a node must compile, which needs Qiskit there, a node to be up at
submission, and a second check of what it returns; or we need an SVD, a Schur and a cosine-sine decomposition of our own, and none of Qiskit's definitions that hold computed numbers.
