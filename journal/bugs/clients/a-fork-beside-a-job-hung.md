# A fork beside a job hung

**Found by** an independent test of inputs and dependencies, by a model.

**How it showed.** Workers that were forked during a program's first `Estimator` job hung, or got an `ImportError`.

**Cause.** The job's thread was importing the compiler. The child inherited that module's lock, and half of the module.

**Fix.** A fork waits until no job's thread is importing (system/forks.py). Importing ahead would have missed what Qiskit and SciPy import lazily. The child also renews the lock of the BLAS limit, and those of Python 3.11's cached properties, in which the compiler spends much time.

**Test.** tests/system/test_forks.py.

**Cost.** A fork beside a job waits for its imports, for 30 s at most. Other forks pay nothing.
