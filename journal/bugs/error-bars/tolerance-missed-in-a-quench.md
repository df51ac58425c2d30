# A tolerance was met by a value that missed it

**This bug is only partly fixed, and so is open.**

**How it showed.** Of 700 tolerances that were met in the search's 3,300 circuits, one was met by a value that was off by 2.6 times the tolerance (quenches, seed 2125).

**Cause.** The value's error was the overlap of what was kept with what was cut, so it fell only as the amplitude does. The rule's weight for the step, 0.52, and its
exponents are fitted to typical values, whose errors fall faster.

**Fix.** A second rest is added, with the value's whole step and the root of the ratio of the weights (`_first_order_rest` in `results/error_bars.py`).
That value is now off by 1.7 bars. Over 600 circuits, the worst miss fell from 4.1 bars to 2.5.

**Cost.** Median bars grow by a fifth or so, and by up to three times for a single qubit where the larger cap has lost far less than the smaller. A tolerance may take one more rung.

**What is left.** Of 1,100 circuits, 6 still have a value that is off by 2 to 2.9 bars: in cats, at weak links, and where near-iSWAPs bring a dropped pair together.
A tolerance that lies just above such a bar is met falsely. Asking for bars below half the tolerance would have stopped all six, but would change what `tolerance_met` says of the bars.

**Tests.** `test_no_tolerance_is_met_falsely_in_an_ordinary_quench` in `tests/results/test_shared_errors.py`. The test after it is expected to fail.
