# On mirror circuits, the density method's doubt went by the strings that stayed

**Fixed.** It was left over from [the first mend](density-estimates-missed-on-mirror-circuits.md), by a model.

**How it showed.** Of 8,251 cut values of mirror circuits with distant gates, on 6 to 9 qubits, 13 were outside their estimates. The worst was 8.4 times outside, where we had known of 2.8.

**Cause.** The doubt weighs a loss by the lengths of the strings that the observable keeps. In a mirror circuit those become short again, while the lost ones are long.
In each miss the cap had taken a state with about 1% of the density matrix, and the error was up to 1.6 times the root of all that the string had lost.

**Options.** Each added term got the least factor with which no error was above 0.7 of its estimate. *Cut* is the share of the heaviest state that the cap has taken from the density matrix.
The table has how much wider the median estimate became, over ten small families and three large circuits.

| Term | Widest family | Kicks on 60 | XXZ on 40 | Verdict |
|---|---|---|---|---|
| Root of the loss times the last cut | 78 | 1.0 | 3.3 | Too wide |
| Root of the loss, times the discarded weight | 45 | 1.0 | 27 | It grows with the chain |
| Root of the doubt times the last cut | 1.8 | 1.0 | 1.6 | Taken first. It held 6,185 values, and missed one of the next 2,230 by 1.4 times. Mended, it widens XXZ by 3.7 |
| Root of the sum of each loss times the cut at its time | 4.6 | 1.0 | 1.5 | |
| **The same with the cut to the power 1.5** | 1.6 | 1.0 | 1.0 | Chosen |

**Fix.** The estimate is at least 6 times the root of the *exposure*: the sum of the string's losses, each times (cut / 0.01)^1.5, or in full above that.
The rule was then frozen. On new seeds, 6 to 9 qubits and caps 8 and 16, it held all 4,220 values.

**Cost.** No time. Median estimates are 1.5 to 1.8 times as wide on small rings and XXZ chains, and about as before in the other families. They are still estimates, and no bounds.

**Test.** The seeds 2, 2134 and 2155 of `test_estimates_hold_on_mirror_circuits_with_distant_gates`, in `tests/density/test_method.py`.
