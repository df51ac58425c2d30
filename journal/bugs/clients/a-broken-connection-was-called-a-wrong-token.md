# A connection that broke in its first answer was called a wrong token

**This is fixed.**

**How it showed.** `submit` gave up with exit code 2.

**Found by.** An independent test of inputs and dependencies, by a model.

**Cause.** A read with a size returns a short body without an error, and that was taken for a false proof.

**Fix.** A body that is shorter than declared is a broken connection, so the call is tried again.

**Test.** `tests/test_proof.py`.

**Cost.** None.
