# A series of other readings erased the run's own

**Found by** an independent test of the clients, the core and the design, by a model.

**How it showed.** `POST /runs` confirmed a job that read Z1 after a series of Z0. Its result had five points and no observable.

**Cause.** Only the client compared readings, and joining dropped each column that one side lacked.

**Fix.** The server asks the same function as the client. A job that was confirmed before gives its own points, with a warning.

**Test.** "the server refuses a series" in `tests/results/test_following.py`; "follows other readings" in `tests/results/test_joining.py`.

**Cost.** None that we know of.
