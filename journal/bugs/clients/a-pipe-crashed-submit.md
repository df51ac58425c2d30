# `submit` of a pipe ended in a traceback

**This is fixed.**

**How it showed.** `bondchain submit <(cat c.qasm)` ended in "Too much data for declared Content-Length". Nothing was queued.

**Found by.** A tester of the clients and connectors.

**Cause.** An upload declares its size beforehand, and a pipe's is 0.

**Fix.** The command refuses what is not a regular file, in the compiler's words.

**Test.** `test_a_pipe_is_refused_before_it_is_sent` in `tests/frontend/test_trajectories.py`.

**Cost.** None.
