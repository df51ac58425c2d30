# Cooling broke a blockade

**How it showed.** The PXP chain with a detuning went from all zeros to all ones, at -8 for -7.315, and was `converged`.

**Found by.** Research jobs that a model ran as a physicist would, and a check of public reports against other simulators, by a model.

**Cause.** `X`, `Z X`, `X Z` and `Z X Z` were in different groups, which kept the blockade only to the order of the step. Cooling magnified the leak.

**Fix.** Strings that cancel each other are one run of gates. Projectors take out what rounding leaks, and the end is checked against the start. See [sectors.md](../../hamiltonians/sectors.md).

**Test.** `test_drawn_ground_states` and `test_a_constrained_search_goes_on_from_its_state`, in `tests/hamiltonians/test_verdicts.py`.

**Cost.** A model has the new field `forbidden`, which an older cluster refuses. A search that leaves its sector all the same, as with a count of domain walls, is refused only after it has run. With `--submit` nothing checks it, but it is not `converged`.
