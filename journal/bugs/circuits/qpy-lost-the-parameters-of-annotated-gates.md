# QPY lost the parameters of annotated gates

**How it showed.** A sweep of a QPY file was refused, because "the circuit has 0 parameters".

**Found by.** An independent test of inputs and dependencies, by a model.

**Cause.** Qiskit's loader lists an annotated gate's modifiers as the instruction's parameters.

**Fix.** A file with such a gate is built anew from its operations, also inside loops and blocks.

**Test.** `test_a_file_has_the_parameters_of_its_annotated_gates`, in `tests/circuit/readers/test_mending.py`.

**Cost.** One more pass over such a file.
