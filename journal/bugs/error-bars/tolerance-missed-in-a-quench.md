# A tolerance was met by a value that missed it

**How it showed.** Of 700 tolerances that were met in the search's 3,300 circuits, one was met by a value that was off by 2.6 times the tolerance (quenches, seed 2125).

**Found by.** The search for circuits that fool the bars, seed 2125.

**Cause.** The value's error was the overlap of what was kept with what was cut, so it fell only as the amplitude does. The rule's weight for the step, 0.52, and its
exponents are fitted to typical values, whose errors fall faster.

**Fix.** A second rest is added, with the value's whole step and the root of the ratio of the weights (`_first_order_rest` in `results/error_bars.py`).
That value is now off by 1.7 bars. Over 600 circuits, the worst miss fell from 4.1 bars to 2.5.

**Cost.** Median bars grow by a fifth or so, and by up to three times for a single qubit where the larger cap has lost far less than the smaller. A tolerance may take one more rung.

**A second case.** Of 1,100 circuits, 6 still had a value that was off by 2 to 2.9 bars: in cats, at weak links, and where near-iSWAPs brought a dropped pair together.
A tolerance that lay just above such a bar was met falsely. The last kind had [a cause of its own](pair-brought-together-without-swaps.md). The others are the tail of an estimate, and a climb
seeks out that tail, since it ends at the first bar that is small enough. So bars must now be below half the tolerance (`MARGIN` in `results/tolerance.py`), and only a miss by over 4 bars can meet one falsely.
docs/accuracy.md has the search on fresh seeds.

That costs what half the tolerance cost before: often one more rung, and a cutoff that is four times lower where that is the limit. A finished run whose largest bar is between half its tolerance and the whole
no longer says that it met it.

At the default cutoff, five of ten well converged circuits that had met a tolerance of 1e-6 now need a cutoff of 1e-16 or 1e-18 for it. One was told only to raise its cap, which
cannot help. The warning now also names the cutoff wherever that alone may be too much (`test_a_larger_cap_is_not_the_only_advice_if_the_cutoff_may_be_in_the_way`).

**Tests.** `test_no_tolerance_is_met_falsely_in_an_ordinary_quench` in `tests/results/test_shared_errors.py`, and the two after it.
