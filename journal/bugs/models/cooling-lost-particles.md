# Cooling lost particles

**How it showed.** With a spin on each link of a hop, 2 particles became 0 or 4, and the result was `converged`.

**Found by.** Research jobs that a model ran as a physicist would, and a check of public reports against other simulators, by a model.

**Cause.** The core of `X X X` and of `Y X Y` was their first two qubits, so they were two gates, and neither kept the count.

**Fix.** The core is the pair between which the particle hops, so both are one gate, whose blocks keep the count exactly. See [sectors.md](../../hamiltonians/sectors.md).

**Test.** `test_drawn_ground_states`, in `tests/hamiltonians/test_verdicts.py`.

**Cost.** None: such a term now has half the gates.
