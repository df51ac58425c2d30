# A barrier under a condition was refused

**How it showed.** pytket's `if(c==1) barrier q[0],q[1];` gave "needed a gate application".

**Found by.** A model's reading of the code against its dependencies, and of public bug reports against other simulators.

**Cause.** Qiskit's loader of version 2 has no such statement.

**Fix.** The file is read as version 3, as it already was for a condition on one bit.

**Test.** `test_a_barrier_may_have_a_condition_on_a_register`, in `tests/circuit/readers/dialects/test_version_2.py`.

**Cost.** Such a file may have 200,000 statements.
