# Exact points were called not converged

**Found by** an independent test of the clients, the core and the design, by a model.

**How it showed.** A run at one cap went on with error bars. Its three points, right to 1e-15, were printed as not converged.

**Cause.** A null bar meant both withheld and never compared.

**Fix.** `Series.is_compared` tells them apart, by the estimates, which are never withheld.

**Test.** "only one cap has read" in `tests/results/test_joining.py`.

**Cost.** None that we know of.
