# A mixture of close levels was called converged

**How it showed.** The half-filled SSH chain had 0.875 and 0.125 on its edges, for 0.5 and 0.5. The quench of our own example began from a staggered Z of 0.24, for 0.

**Found by.** Research jobs that a model ran as a physicist would.

**Cause.** The levels were too close for the energy to fall, and the variance of their mixture is tiny.

**Fix.** The second start leans the other way, and the two states must overlap. The example now pins its order. See [second-start.md](../../hamiltonians/second-start.md).

**Test.** `test_drawn_ground_states`, in `tests/hamiltonians/test_verdicts.py`.

**Cost.** A level that is exactly degenerate is no longer `converged` either, though its energy is right.
