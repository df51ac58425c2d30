# An idle bond of a start state spoiled a climb

**How it showed.** With a wide bond that got no gate, a climb repeated the rung at its limit up to 15 times, and had neither estimates nor bars. If that bond was above the limit, it stopped at its first rung, 21 tolerances off.

**Found by.** A test of the numerics of circuits, by a model.

**Cause.** That bond counted as every rung's widest. So no rung was narrow enough to be another's partner.

**Fix.** Only bonds that have had a gate count.

**Test.** `test_a_wide_bond_of_the_start_state_that_gets_no_gate_does_not_end_the_climb`, in `tests/results/test_climb_estimates.py`.

**Cost.** None. A rung's `widest` no longer tells of such a bond.
