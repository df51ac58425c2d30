# Single precision blurred more than it counted

**How it showed.** One gate at cap 256 moved the state by 1.2e-6, and 4e-7 was counted.

**Found by.** An independent test of the numerics, by a model.

**Cause.** The count was a constant, but rounding grows with the bond: 7e-7 at cap 32, and 2e-6 at 1,024. Mixed and warm gates counted nothing for their light rows.

**Fix.** The count is 5e-7 times the fourth root of the cap, which is a fit with a margin. Light rows count that, times the root of their weight.
Mixed precision still blurs a rare branch, since such a branch is light. Only its removal would mend that.

**Tests.** `test_rounding_moves_the_state_no_further_than_is_counted`.

**Cost.** A lightly truncated bond earns 3.5 times fewer gates in single precision at cap 64, and 5 times fewer at 256.
