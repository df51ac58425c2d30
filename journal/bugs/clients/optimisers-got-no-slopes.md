# Optimisers got no slopes from the Estimator

**Fixed.** Found by an independent test of the clients, by a model. VQE of hydrogen from zero angles stopped at its first point, with -1.83697 for -1.85727.

**Cause.** A step of 1e-8 adds a weight of 1e-16, which the default cutoff of 1e-14 discards.

**Fix.** The Estimator's default cutoff is 1e-24.

**Test.** `test_an_optimisers_step_from_a_product_state_is_not_cut_off` in `tests/primitives/test_estimator.py`.

**Cost.** Bonds that the cap does not limit grow larger. `cutoff=1e-14` gives the old speed.
