# A correlation that both caps dropped met a tolerance

**How it showed.** Five Bell pairs filled a bond of 32, and a weaker pair around them was cut. Its ⟨XX⟩ read 0 ± 8e-4 for 0.389.

**Found by.** The outside review of b0c0a14.

**Cause.** Such an error is of first order in the discarded amplitude. The rule took a value that is 0 at both caps to be held there by a
symmetry, and scaled its other terms down by the value's size.

**Fix.** That scaling is gone. The bar is at least twice the amplitude of a loss inside a string that is longer than the probes. Later gates can
bring the pair together, or onto one qubit, so the same holds for any value in the light cone of a lone cut, and for a qubit that is the same
at both caps although they differ around it. It holds after a swap across a lossy bond, for which sites keep a `crossed_weight`.
Across a bond on which both caps lose alike, it holds for neighbours too.

**Test.** `test_a_correlation_that_both_caps_drop...` and the test after it, and `test_a_weak_pair_cannot_hide...`, in `tests/results/test_shared_errors.py`.

**Cost.** Long strings and tables get bars of about 100 times their error in ordinary quenches, and so do values at the first cuts and in routed circuits. The limit
on the width of strings in `tests/results/test_error_bars.py` went from 30 to 200. A string that a charge forbids gets the floor too: a result
knows the charges of the gates, but not whether the exact state has one.

**What failed.** Judging by a value's own step flags every value that a symmetry holds at 0, and others by accident, so a tolerance on many values
would always be ruled by the worst case. Without the rule for lone cuts, 2 of 514 circuits of nested pairs were off by over ten bars.
Without that for swaps, 9 of 150 were in which the pair lay around a block that lost much else.

Gates that only nearly swap [needed more](pair-brought-together-without-swaps.md).
