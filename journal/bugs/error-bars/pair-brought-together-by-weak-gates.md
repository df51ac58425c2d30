# A dropped correlation that many weak gates brought together

The rule below has since given way to one that [counts every loss](pair-behind-a-weak-branch.md), cliff or not.

**How it showed.** Both caps dropped a weak pair around a block, and 10 to 40 small steps of a perfect state transfer then took one of its qubits to the other. In 21 of 200 such circuits
a value was off by 10 to 30 bars, and 16 met a tolerance falsely.

**Found by.** Not recorded.

**Cause.** The error is of first order in the amplitude that the larger cap lost. No gate is [nearly a swap](pair-brought-together-without-swaps.md), so the bar came from the step. But the smaller cap
had lost the block's heavy states, and the larger only the pair. The step was scaled down by the ratio of the two losses, which have nothing to do with each other.

**Fix.** Such a *cliff* shows in the weights. Even if the Schmidt values fall exponentially, twice the cap only squares the weight that is lost. As far as a bond has lost less than that,
its loss counts as unseen in the whole light cone, up to a quarter of the worst that it can do. With the tolerance's margin, the worst is then within twice a tolerance.

**Test.** `test_a_weak_pair_cannot_hide_and_be_brought_together_by_many_weak_gates` in `tests/results/test_shared_errors.py`, and the search's drifting pairs.

**Cost.** In the calibration's families the median bar went from 31 to 45 times the error, and the share of values with a bar from 69 to 68%. Short chains and flows through a link pay most.

**What failed.** A quarter of the worst for every loss, cliff or not, stops the same misses. But the median was then 65, and an ordinary quench of 14 qubits no longer met its tolerance below the cap of 100.
A tenth left 35 of 400 circuits off by over 4 bars.

**A second case.** A pair can hide in a smooth spectrum, as when the block around it is stirred and then unstirred. At caps of 2 and 4 one value was off by 14.8 bars. A small cap has too few
Schmidt values to tell a cliff from a slope, so every loss now counts with at least one over the cap. Of 1,515 such circuits at caps of 4 to 32, those off by over 4 bars went from 15 to 5, and the worst to 5.2:
`test_a_small_cap_cannot_rule_out_a_pair_by_the_lack_of_a_cliff`. Their median bar grew by up to 8% at cap 4 and not at all above, nor did that of 167 ordinary quenches.

**A third case.** In those 5, at caps of 8 and 16, a tolerance could still be met by a value that was off by 2.6 times it. Weak gates carry the pair across a full bond a little at a time, and
each cut takes the same direction. So the pair's amplitude is Σ √ε, but the term had √(Σ ε), which was a third of that and shrinks with the step. It now has Σ √ε, and no constant has changed.
`test_no_tolerance_is_met_falsely_by_a_pair_that_is_cut_a_little_at_a_time` shows it, and the search has these circuits as its returning pairs.

Of 514 such circuits, each at caps of 4 to 32, the worst miss fell from 5.2 bars to 2.2, and in 240 others of up to 16 qubits and 60 steps from 4.9 to 1.4. In the calibration's families the median bar went from 45 to 54 times the error, and the share of values with a bar from 68 to 66%.
Small steps pay most: at 4,000 layers the median went from 95 to 432, and beside a moving impurity the share from 49 to 27%. A tolerance may take one more rung. The limit on the width for caps of 4 and 32 in
`tests/results/test_error_bars.py` went from 30 to 40.

Two other ways failed. Counting a tenth of √(Σ ε) for every loss left the worst of the 5 as it was. And a tolerance could ask that the whole worst case of every loss lie within twice it. In short quenches that is like
a tolerance up to 20 times smaller. In a run of 4,000 layers it is like one 150 times smaller, so the long runs for which tolerances are meant would hardly ever meet one.
