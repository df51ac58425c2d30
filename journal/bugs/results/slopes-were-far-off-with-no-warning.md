# Slopes were far off, with no warning

**Fixed.** Found by models, in three tests at once: of the design, of research jobs, and of public bug reports against peers.

**How it showed.** At angles of 0 and cap 4, all slopes were 0 for -0.04. Plain means at cap 8 were 17% and 90% off.

**Cause.** The warning came at a discarded weight of 3e-3, whatever the slopes. But a slope is an overlap, so it errs by the root of that weight, and small slopes are lost first. The first calibration had only large ones.

**Fix.** The error is estimated as twice the lost amplitude, times the bra's norm, times the most that one parameter turns the state. The warning comes if that is 0.3% of the slopes' norm. So the rule is the same in any units.
What the ket loses counts with the observable's largest weight at least, since a state near an eigenstate has a small bra.

A loss of under 1e-11 a gate is the cutoff's, and does not count. Or every optimiser would be warned as it arrives, and a larger cap would not help. So slopes below 1e-5 of the observable's spread can be off unwarned, as the manual says.

We drew 400 circuits of 8 to 12 qubits, of four kinds, with angles of 0 to 1, four observables or a target, and five caps each. The rule was fixed before this seed.

| Of 2,000 gradients | Over 0.3% and 1e-6 off, with no warning (of 669) | Closer, with a warning (of 1,331) |
|---|---|---|
| The weight against 3e-3 | 106 | 17 |
| The amplitude against the slopes | 0 | 157 |

The true error was 0.13 times the estimate in the median, and at most 3.3 times, at caps 2 and 4 where it was gross. An earlier seed had one silent miss in 330, by 2.4e-6, from the cutoff.

**Not taken.** Comparing two caps doubles the time, and both lose the same weak terms at angles of 0.

**Cost.** More needless warnings, as in the table.

**Tests.** `test_slopes_are_close_or_come_with_a_warning` and the next, in `tests/gradients/test_gradient.py`.
