# A controlled phase got no noise, and more inverses got too much

**How it showed.** `ctrl @ gphase` got none of the noise of `p`. The inverse of an `IntegerComparatorGate`, an oracle or the like got that of its synthesis.

**Found by.** An independent test of the readers' fixes, by a model.

**Cause.** A phase has no qubit, so no standard gate was looked for. And those inverses have lost the arguments from which their definitions could be built again.

**Fix.** A phase whose last control is closed counts as `p`, `cp` or `mcphase`. Those inverses are known by Qiskit's names for them, such as `IntComp_dg`, unless `to_gate()` has made them.

**Test.** The last two tests of `tests/circuit/readers/test_noise_places.py`.

**Cost.** None without a noise model.
