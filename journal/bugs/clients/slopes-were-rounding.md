# The Estimator's slopes were rounding

**Fixed.** Found by an independent test of the clients, by a model. At cap 32 and a fidelity of 0.999, slopes below 10 were off by 50.

**Cause.** Single precision adds noise near 1e-7, which optimisers divide by 1e-8.

**Fix.** The Estimator defaults to double precision. Readings follow the precision of the sites.

**Test.** `test_the_slopes_of_a_truncated_state_are_not_rounding` in `tests/primitives/test_estimator.py`.

**Cost.** A truncated estimate forgoes the gain of single precision, unless it is given `precision="auto"`.
