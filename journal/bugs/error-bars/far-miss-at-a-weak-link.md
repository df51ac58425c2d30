# A correlation across a weak link was off by 43 bars

**How it showed.** In 2 of the search's 300 weak links, the current across the link missed by far: an error of 7.8e-3 with a bar of 1.8e-4 (seed 2145),
and 1.4e-3 with 1.3e-4 (seed 2022).

**Found by.** The search for circuits that fool the bars, seeds 2145 and 2022.

**Cause.** A gate of angle θ makes a correlation of size θ from a weight of only θ². If the bond is full, the cut that follows takes back a share ε/θ² of that weight,
and so ε/θ of the correlation. At a weak link that is hundreds of times ε, and it falls far more slowly with the cap than the rule assumed.

**Fix.** Each bond sums ε/θ over its gates, as `undone` (`note_exposure` in `mps/kernel/batch.c`). A string across the bond gets at least twice that. Nothing is fitted.
The two values are now off by under 2 bars.

**Test.** `test_no_value_at_a_weak_link_is_off_by_ten_bars` in `tests/results/test_shared_errors.py`.

**Cost.** One number in each site. The θ is that of the whole gate, so a weak term that is fused with a strong one is not seen.
