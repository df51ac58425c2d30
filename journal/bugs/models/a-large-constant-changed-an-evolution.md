# A large constant changed an evolution

**How it showed.** With `1e14 I`, Z was off by 0.12 against a bar of 1.2e-4.

**Found by.** A test of limits and guards, by a model.

**Cause.** The identity was added to a gate of qubit 0, whose other entries it rounded away.

**Fix.** It is a gate of its own before each reading, which is only a phase.

**Test.** `test_a_constant_changes_no_value`, in `tests/hamiltonians/test_verdicts.py`.

**Cost.** A Hamiltonian with a constant gets another program than before.
