# PennyLane's identity on several wires was refused

**How it showed.** `id q[0],q[1];` gave "'id' takes 1 quantum argument".

**Found by.** A model's reading of the code against its dependencies, and of public bug reports against other simulators.

**Cause.** Only `gphase` was known to take any number of qubits.

**Fix.** In [the pass over statements](../../compiler/statements-as-written.md), it becomes one `id` for each qubit, each with the condition.

**Test.** `test_pennylanes_identity_has_any_number_of_qubits`, in `tests/circuit/readers/dialects/test_version_2.py`.

**Cost.** One more search through the text.
