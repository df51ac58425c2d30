# A climb of two rungs had a ladder's estimates

**How it showed.** An excitation passed over a detuned bus, with a tolerance of 0.05. X2 X6 was 8.5e-4 with an estimate of 5e-5, and is really 4.7e-3. The tolerance and the bars held.

**Found by.** A test of climbs against state vectors, by a model.

**Cause.** A climb ends at its second rung if the worst case meets the tolerance. It then showed the estimates of a ladder, which know nothing of cuts that have stalled, or of weak gates.

**Fix.** Two rungs get the climb's own rule, with the cautious exponent of distant strings, as they cannot fit one. Only the worst case still decides. A rung that its cap binds keeps the ladder's estimates, which were fitted to caps.

| Climbs of two rungs, in eight families of 8 qubits and up to 300 steps | Before | After |
|---|---|---|
| With a value over 5% outside its estimate, of 113 | 17 | 0 |
| Worst error, in estimates | 61 | 0.63 |

**What we did not take.** The worst case itself is no estimate. A third rung would be run only to say more about a tolerance that is already sure.

**Test.** `test_the_estimates_of_two_rungs_count_what_both_have_dropped`, in `tests/results/test_climb_estimates.py`.

**Cost.** Those estimates are some 10 to 30 times wider, and in deep circuits often near their bars. Of twelve families of `benchmarks.calibration.climbs --dear`, with four seeds each, the median estimate ÷ error rose from 45 to 495 for `quenches` and from 125 to 180 for `interacting_weak_link`. It rose for no other.
