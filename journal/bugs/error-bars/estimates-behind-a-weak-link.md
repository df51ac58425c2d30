# Values at a weak link were off by over ten estimates

**How it showed.** In 16 of 334 circuits with a weak link, at caps up to 32, a value was off by 10 to 22 estimates. So now and then was a long string in a plain quench.

**Found by.** The calibration's own search.

**Cause.** A cut takes back a part of the weak gate on the link, which moves the link's own correlations to first order, at both caps. Only the bar knew that. And no probe spans a long string.

**Fix.** The estimate has 0.7 of what was undone inside the string, and a tenth of the root of the weight lost inside a long one. It also has a share of a full bond's amplitude, as far as the probes moved by as much,
which brought the drifting pairs from 59 estimates down to 5. These factors were chosen by eye, on all the families, so none is a blind test of them.

**Test.** `test_no_value_is_far_outside_its_estimate_where_the_caps_tell_little` in `tests/results/test_estimates.py`.

**Cost.** Each of the three terms widens the median estimate by 5 to 10%.
