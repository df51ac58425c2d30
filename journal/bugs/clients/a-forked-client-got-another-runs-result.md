# A forked client got another run's result

**This is fixed.**

**How it showed.** A `Client` waited for four runs, and a `multiprocessing.Pool` then fetched their results with it. Of 80 calls, 13 gave another run's value, 20 could not be decoded and 31 hung.
An `Estimator` on a server had sound calls refused in the same way.

**Found by.** An independent test of the clients and connectors.

**Cause.** The client keeps an idle connection for 2 s. Each forked child inherited that socket, sent on it, and read whichever answer came first.

**Fix.** In the child of a fork, every open client drops its connections and makes its own. The parent's stay as they are.

**Test.** `test_a_forked_child_does_not_share_a_connection_with_its_parent` in `tests/test_client.py`.

**Cost.** One new connection for each child.
