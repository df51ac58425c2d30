# The density method's estimates missed on mirror circuits

**Mostly fixed.** Found by a model, in research jobs with the density method.

**How it showed.** On a mirror circuit with distant gates and damping, a tolerance of 1e-2 was met with an error of 3e-2. In our own draws the worst value was 367 times beyond its estimate.

**Cause.** The doubt is a weight. In a scrambling circuit the lost strings have small means of either sign, and a weight is a fair measure. In a mirror circuit they have means near 1, and add up as amplitudes: errors were 0.7 to 2 times the root of what was lost. All three caps lose the same.

**Options.** The root alone would make the estimate of 60 kicked qubits 50 times as wide. So we looked for a factor that is small where runs converge. The *drift* is the most that the value would change if the two directions met at any one time.
On 6 to 9 qubits at caps 8 to 32, the values outside their estimates, in about 4,000 of far mirrors, and the worst of them:

| Term added, times the root of the doubt | Outside | Worst |
|---|---|---|
| None | 313 | 367 |
| 4 times the doubt's ratio to that at half the cap | 101 | 24 |
| 4 times the larger of the drift's root and the doubt's share of the loss | 8 | 4.4 |
| 4 times the larger of the drift's root and that ratio | 11 | 2.5 |
| **6 times the larger of the drift's root and that ratio's square** | 7 | 2.8 |

The plain ratio widened the kicks at cap 32 twice as much as its square. The drift's root alone had looked enough on the first 700 values, and missed by 6 times on the next seed.

The rule was then frozen, and scored on new seeds:

| Family | Values | Outside, before | After | Estimate over error, before | After |
|---|---|---|---|---|---|
| Mirrors with distant gates | 1,008 | 87, by up to 99 times | 2, by up to 1.7 | 17 | 36 |
| Mirrors on neighbours | 504 | 8, by up to 8.4 | 0 | 25 | 37 |
| Eleven others, on 8 qubits | 990 | 5, by up to 1.6 | 0 | 5 to 125 | 12 to 128 |

**Left.** About 1 in 500 values of such circuits is still outside, mostly at cap 8, so a tolerance can be met falsely there. The known issues list it.

**Cost.** On the large circuits of the benchmark, estimates at caps 32 and 64 are 1 to 7.5 times as wide. A tolerance may take one more doubling.

**Test.** `test_estimates_hold_on_mirror_circuits_with_distant_gates` in `tests/density/test_method.py`. `python -m benchmarks.density coverage --only mirror near-mirror` scores both families.
