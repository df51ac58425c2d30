# A noisy Estimator compiled before it returned

**Found by** an independent test of the clients and connectors, by a model.

**How it showed.** Under noise, `run` took 11 to 17 s to return for three pubs of 100,000 gates.

**Cause.** Only the compiler knows whether a circuit needs trajectories, and it was asked in the caller's thread.

**Fix.** The job's thread asks. The circuit, the noise and the seeds are still settled in the call.

**Test.** `test_run_returns_before_it_compiles_and_keeps_the_noise_that_it_found` in tests/primitives/test_estimator.py.

**Cost.** The compiler's refusals come from `result`, as they do without noise. A pub that may be dynamic draws its seeds even if it is not, so later pubs of that call get other trajectories from a seed than before.
