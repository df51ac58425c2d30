# `submit` of a pipe ended in a traceback

**This is fixed.**

**How it showed.** `bondchain submit <(cat c.qasm)` ended in "Too much data for declared Content-Length". Nothing was queued. So did `Client.submit` of a pipe, after the command had been fixed.

**Found by.** An independent test of the clients and connectors, and for `Client.submit` an independent test of the fixes.

**Cause.** An upload declares its size beforehand, and a pipe's is 0.

**Fix.** `Client.submit`, which the command calls, refuses a circuit or a shard of a start state that is not a regular file.

**Test.** `test_a_pipe_is_refused_before_it_is_sent` in `tests/frontend/test_trajectories.py`, and `test_a_pipe_is_refused_before_any_server_is_asked` in `tests/test_client.py`.

**Cost.** None.
