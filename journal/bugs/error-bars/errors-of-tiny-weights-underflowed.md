# The errors of an observable with tiny weights underflowed

**How it showed.** Beside `Z3`, the observable `1e-200 Z3` had a standard error of 0, and an error estimate that was thousands of times too small. From about 1e-155 on, estimates had begun to shrink.

**Found by.** An independent test of the printing of small values, by a model.

**Cause.** Numbers of the weight's size were squared: in joining shots, in the jump that no shot has had, in the probes' step, and in the norm of an estimate's parts.
Looking for more, we found three other places. Near 1e-300, a weight times a loss underflowed in the mean over a sum's terms, and the rounding to two digits made no error smaller than 1e-301.
And Qiskit's `simplify` compares squares even at a tolerance of 0, so a Qiskit operator with such weights **had the value 0** in `bondchain.run`, and the `Estimator` raised "Empty observable".

**Fix.** A size below 1e-50 is divided by a power of two before it is squared or multiplied (`results/units.py`). Any other has the unit 1, so ordinary results keep their bits.
An operator that is left with no weight above 1e-140, a constant aside, is scaled up while Qiskit collects its terms. Others keep their texts, which name their jobs, so a term below 1e-162 is still dropped beside one above 1e-140. Large weights need nothing, as those that add up to 1e100 are refused.

**What we did not take.** `hypot` would change the last bits of every standard error, and cannot take the unseen part off again.
The first try took a mean's unit from the weights alone. But the sum of 0.1 and 0.2 lies half way between two floats, so shots of `0.1 + 0.2 + 1e-200 Z0` differ by 5e-17, whose square overflows in that unit. Each join now also looks at its deviations.

The first fix judged an operator before its equal terms were added up. An independent test of it, by a model, found that `Z3 - Z3 + 1e-200 Y3` was still read as 0, and so was a tiny constant alone.

**Test.** `tests/results/test_units.py`. Of its 32 cases, 21 failed before. Standard errors, estimates and bars of series and tables, at weights from 1e-30 to 3e7, had the same bits before and after.

**Cost.** A few more passes over the means in each join of shots, which we did not time. Below 1e-308 a float has few digits, so the errors of such weights are coarse, and one below 5e-324 is still 0.
