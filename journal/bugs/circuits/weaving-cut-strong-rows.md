# Weaving cut the strong rows of a grid

**How it showed.** On a grid of 6 × 6 whose columns had 0.4 of the rows' coupling, six Ising steps at cap 32 discarded 0.72, where the unwoven
route discards 0.073. Four steps of hopping from stripes discarded 1,580 times as much.

**Found by.** A comparison of both routes on seven lattices, with five pairs of couplings and three models.

**Cause.** One anneal starts from a breadth-first order, which on a grid follows the diagonals. By counts of gates it was a little better than the rows.
Strengths can veto a new order in `arranging.py`, but this one never came before them.

**Fix.** That start's cost is multiplied by the cube of its *bias*: how much more it lengthens the gates by strength than by count.
With equal couplings the bias is 1, and the program is as before. The two ratios are now 0.95 and 2.9, with 0.41 and 0.60 of the gates.

**Test.** `test_rows_that_are_coupled_weakly_are_not_cut_along_the_diagonals` in `tests/circuit/chain/test_weaving.py`.

**What is left.** The anneal itself sees no strengths, and no route looks at the state. On a torus of 6 × 6 with those couplings, Ising steps discard
3.0 times as much as unwoven ones, and hopping 7.4 times, for 0.35 and 0.56 of the gates. On the open grid with equal couplings, hopping
discards 15 times as much from stripes, and a hundredth as much from a domain wall.
