# An exported gate got the noise of its parts

**How it showed.** Two `ecr` gave 0.43 for 1 as a file, under a model that names only gates on one qubit.

**Found by.** The outside review of b0c0a14.

**Cause.** Exporters define the standard gates that the include file lacks, and those counted as the user's blocks.

**Fix.** `readers/gates/exported.py` takes a definition for Qiskit's gate if it has its name and, up to a phase, its matrix. That covers the standard gates, open
controls, `mcx` and `mcphase`. A definition with no angles that is called `unitary`, or `unitary_` and a number, is Qiskit's `unitary`. Other library gates are exported with nothing to tell them from a user's block.

**Test.** `tests/circuit/readers/gates/test_exported.py`.

**Cost.** None that was measured.
