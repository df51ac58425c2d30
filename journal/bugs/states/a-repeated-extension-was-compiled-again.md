# A repeated extension was compiled again

**Found by** an independent test of the clients, the core and the design, by a model.

**How it showed.** After a restart it took 4.3 s, where the first submission had taken 5.9 s.

**Cause.** The job kept the seal of its first upload.

**Fix.** A submission that changes a job leaves its own seal.

**Test.** "a later leader" in `tests/service/test_extending_uploads.py`.

**Cost.** None that we know of.
