# An exported gate got the noise of its parts

**How it showed.** Two `ecr` gave 0.43 for 1 as a file, under a model that names only gates on one qubit.

**Found by.** The outside review of b0c0a14.

**Cause.** Exporters define the standard gates that the include file lacks, and those counted as the user's blocks.

**Fix.** `readers/gates/exported.py` takes a definition for Qiskit's gate if it has its name and, up to a phase, its matrix. That covers the standard gates, open
controls, `mcx` and `mcphase`. A definition with no angles that is called `unitary`, or `unitary_` and a number, is Qiskit's `unitary`. Other library gates are exported with nothing to tell them from a user's block.

**Test.** `tests/circuit/readers/gates/test_exported.py`.

**Cost.** None that was measured.

## Gates with many controls

**How it showed.** An exported `mcu1` still got the noise of the `cx`, `p` and `rz` in its definition, with open controls and without. So did the parts of an `mcx_gray`, and of an `mcx` on 13 qubits.

**Found by.** An independent test of the fixes, for `mcu1`. A comparison with Aer then showed the others.

**Cause.** The first two names were not known, and a matrix is compared only up to 12 qubits.

**Fix.** `mcu1` and `mcx_gray` are known by the matrices of `mcphase` and `mcx`. A wider definition with one of those four names is refused if any of its parts would get noise.

**Test.** `test_an_exported_mcu1_has_the_noise_that_it_had_before` and the two tests after it, in `tests/circuit/dynamic/test_noise.py`.

**Cost.** Such a wide gate must be transpiled or saved as QPY. A block of the user's own that has such a name must be renamed.
