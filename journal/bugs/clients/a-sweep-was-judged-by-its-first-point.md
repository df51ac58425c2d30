# The Estimator judged a sweep's noise by its first point

**Fixed.** Found by an independent test of the clients, by a model. A user's gate had no steps at time 0. A noisy sweep from there gave single trajectories, with `stds` of 0.

**Cause.** Only the first point was compiled to learn whether the circuit needs shots.

**Fix.** If any part may choose its gates by its parameters, points are asked until one is dynamic. Plain lists of standard gates are looked into, so that an ansatz does not count as such a part.

**Test.** `test_a_sweep_has_its_noise_though_one_point_has_none` in `tests/primitives/test_estimator.py`.

**Cost.** A sweep over such a part that has no dynamic point is compiled twice.
