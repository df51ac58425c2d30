# A continued run named the wrong layer as not converged

**Found by** an independent test of the clients, the core and the design, by a model.

**How it showed.** The result said layer 26 and its warning layer 2, while its series had no bar from layer 10 on.

**Cause.** The new run's layers were only shifted, and its warning was left as it was.

**Fix.** Both follow from the joined series. A value that had lost its bar also stays without in the new steps, and so meets no tolerance.

**Test.** "where the whole series loses it" and "gets none back" in `tests/results/test_joining.py`.

**Cost.** None that we know of.
