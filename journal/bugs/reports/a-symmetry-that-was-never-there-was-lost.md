# A grid was warned of losing a symmetry that it never had

**This is fixed.**

**How it showed.** A transverse Ising model on a 4 × 4 grid had lost its U(1) symmetry in layer 5, the warning said.

**Found by.** An independent test of the numerics, by a model.

**Cause.** Routing spread the first diagonal gates over several layers, and only a break in layer 0 counted as none.

**Fix.** There is no warning unless some gate has exchanged the charge.

**Test.** `test_a_count_that_no_gate_has_exchanged_is_not_said_to_be_lost`.

**Cost.** None.
