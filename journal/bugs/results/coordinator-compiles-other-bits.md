# A coordinator with another processor compiled other bits under an equal fingerprint

**How it showed.** With `sin` in a file's angles, and a coordinator without FMA, ⟨Z⟩ differed from the reference's by 0.24 after hard
truncation.

**Cause.** The C library's functions, Qiskit and LAPACK round by the processor, and only the nodes' fingerprint was looked at.

**Fix.** The reader of plain OpenQASM has functions of its own, so its programs are the same everywhere. For any other source, and for
lists, the job records the coordinator's fingerprint. If that is not the nodes', the result's `arithmetic` names both.

**Test.** `tests/circuit/test_compiler.py` and `tests/service/test_compiling_host.py`.

**Cost.** A field in a job's record. `exp`, `ln` and powers take tens of microseconds for each new argument, and the last bits of such
angles change.

**Still open.** A result whose `arithmetic` names two fingerprints equals the reference's only for the same program. Binding the run
to the coordinator's fingerprint would leave it waiting for ever wherever the login node is of another kind than the workers.
