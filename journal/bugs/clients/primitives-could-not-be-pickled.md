# Primitives could not be pickled

**Found by** an independent test of the clients and connectors, by a model.

**How it showed.** A pool of processes could not be given an `Estimator`, a `Sampler`, a job or a cluster's state. A pickled result lost its state.

**Cause.** They held lambdas, locks and open connections, and a result's state is no field.

**Fix.** A pickle holds a client's `Address`, and connects on first use, so that it loads anywhere. That has a token only if the user passed one. A result's pickle never has one, since results get passed on. A job is pickled as its outcome.

**Test.** Those of pickles in tests/primitives/test_jobs.py.

**Cost.** Pickling a job waits for it. The pickle of a result is larger by its state.
