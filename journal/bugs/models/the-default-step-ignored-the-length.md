# The default step ignored the length of the evolution

**How it showed.** Two qubits under a resonant drive were off by 1.4e-3, where the manual says 1e-5.

**Found by.** A check of public reports against other simulators, by a model.

**Cause.** The errors of 6,000 steps added up.

**Fix.** Beyond a whole angle of 21, the step shrinks as its fourth root. That case is now off by 9.7e-6. If the limit on steps is in the way, a warning says so. See [local-steps.md](../../hamiltonians/local-steps.md).

**Test.** `test_the_default_step_is_shorter_in_a_long_evolution`, in `tests/hamiltonians/test_verdicts.py`.

**Cost.** 1.5 times the steps at a whole angle of 100, and 3.4 times at 3,000. `step` gives the old ones back.
