# A plan said that the cap would not bind, though its own trial was cut

**This is fixed.**

**How it showed.** The run discarded 0.27 at cap 16.

**Found by.** An independent test of the numerics, by a model.

**Cause.** It looked only at the bonds where a band of layers ends.

**Fix.** A bond was also cut if it lost more in a band than the cutoff allows its gates. It then counts as having had the trial's cap.

**Test.** `test_it_sees_a_cut_that_is_over_within_a_few_layers`, at four caps.

**Cost.** None. Time and memory still go by the ends of bands.
