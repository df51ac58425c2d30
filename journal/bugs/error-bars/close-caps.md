# Close caps gave bars that were too small

**How it showed.** Caps of 31 and 32 covered 10 of 14 values in a hopping chain.

**Found by.** The outside review of b0c0a14.

**Cause.** The step between close caps is the effect of one Schmidt state, and says nothing of all the others that both have dropped.

**Fix.** If the smaller cap is over three quarters of the larger, the bar is at least twice the amplitude that can have reached the value.
`--error-bars` adds half the cap to such a ladder, as before, and gives ordinary bars.

**Test.** `test_the_step_between_close_caps_is_no_evidence` in `tests/results/test_shared_errors.py`.

**Cost.** Such bars are hundreds of times the error, and more are withheld. The limit on their width in `tests/results/test_error_bars.py` went from 30 to 1,000.

**Later.** Since every loss counts with a quarter of its worst, close caps seemed to need no case of their own, and [it was removed](../../readout/error-estimates.md#the-simpler-bar). That was wrong. A full bond can cut the same turn of a qubit again and again, and the error is then the whole worst case.
In 13 of 35 such circuits, close caps missed by up to 3.7 bars where those of 0.2 held. The case is back, with `test_close_caps_count_in_full_what_a_bond_beside_the_value_has_cut`.
