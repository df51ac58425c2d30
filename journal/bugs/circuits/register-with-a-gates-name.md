# A register with a gate's name was refused

**How it showed.** pytket's `creg s[2];` gave "'s' is already defined".

**Found by.** A model's reading of the code against its dependencies, and of public bug reports against other simulators.

**Cause.** Qiskit's loader has one table for gates and registers.

**Fix.** Such a register gets another name, in [the pass over statements](../../compiler/statements-as-written.md).

**Test.** `test_a_register_may_have_the_name_of_a_gate`, in `tests/circuit/readers/dialects/test_version_2.py`.

**Cost.** A refusal may call that register `own_s`.
