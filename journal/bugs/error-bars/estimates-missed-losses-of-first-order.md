# Estimates missed losses that act as amplitudes

**How it showed.** Estimates held 37% of the values where the cutoff trims a carried pair, and 38% where a full bond cuts one turn again and again.

**Found by.** The calibration's own search.

**Cause.** The cutoff's cuts were added in squares over the sites travelled, though a carried pair takes them all along. And a loss that both caps had alike counted only with its square.

**Fix.** Some losses now count with their worst (`direct` in `results/shared_losses.py`): what both caps cut alike on a bond, what swaps can have gathered of the cutoff's losses or of those below a cliff,
and a full bond's amplitude for a value that is frozen between the caps. Both families are now covered in full. A saved state hands on what swaps have crossed.

**What failed.** The first of those terms mended the repeated turns only because the smaller cap lost its third pair on another bond. If it loses that on the same one, estimates were still off by 40 to 80.
That is the new family `masked_turns`, of which the term for frozen values holds 95%. Taking a step of 1e-3 of the probes' for frozen made an ordinary string's estimate 20 times as wide, by accident, so the limit is 1e-5.
A circuit can still be tuned against all of this: `masked_turns` in `tests/results/test_shared_errors.py` is off by some 300 estimates, within its bar.

**Test.** `test_small_losses_that_add_up_as_amplitudes_count_so` in `tests/results/test_estimates.py`.

**Cost.** With [the terms for weak links](estimates-behind-a-weak-link.md), the median estimate is about 1.4 times as wide. In a routed ring with a raised cutoff it is 30 times, and in a routed anneal 15 times.

**What is left to try.** From reading, no small fix is. The masked turns leave the same totals as a plain quench, so a rule on those totals that covers them makes the estimate the bar ([shared losses](../../readout/shared-losses.md)).
A fix needs new evidence from the run. We tried three kinds, and **the masked turns stay open.** The stirred cat state [had another cause, and is mended](estimate-missed-nearby-cuts-in-a-cat-state.md); the trial of a second cutoff is there.

| A third cap | 100 masked turns: covered | Worst miss, in estimates | Circuits off by over 5 | 30 quenches: median estimate ÷ error |
|---|---|---|---|---|
| None | 95.1% | 25.4 | 8 | 15.6 |
| Half the smaller, and the wider of the two estimates | 96.6% | 18.9 | 5 | 46.7 |
| A quarter above the larger, and twice its step added in squares | 99.1% | 1.4 | 0 | 15.7 |

Smaller caps share the loss: in the tuned circuit, caps 1 to 4 are all off by 0.020. Only a larger cap shows it. That run costs about twice the one that it checks, and has the better value, whose estimate can be fooled in turn. So it is no fix, only a longer ladder.

We measured the overlap of successive cuts on a state vector, for the bond that lost most, as a mean weighted by amplitude. Its median is 1.00 in 20 masked turns, and 0.70 in 11 quenches (0.02 to 0.97).
But it is 1.00 in each of 8 circuits of small steps too, whose estimates hold. So it does not tell the trap from an ordinary run, and would bring the estimates of fine steps near their bars.

**The verdict.** With alternating signs, the same twelve turns cancel. The two circuits then have the same values and discarded weights at both caps, to three digits, while one is off by 2.0e-2 and the other by 5.8e-5. No figure can be tight for one and safe for the other, so this is a limit of any estimate, which the manual states. `test_the_bar_holds_two_circuits_that_no_estimate_can_tell_apart` shows that, and that the bar of 0.025 holds both.
