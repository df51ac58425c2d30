# The queue said "Live" with a frozen machine counted as reachable

**This is fixed.**

**How it showed.** 8 s after a node froze, the page had 4 of 4 machines, and counted the paused run as running.

**Found by.** An independent test of the dashboard and the reports in a browser, by a model.

**Cause.** It asked for the machines only every 10 s. `GET /queue` called every job with nodes running.

**Fix.** It asks for them at each refresh. A paused job counts as waiting, also in `bondchain queue` and in the metrics.

**Test.** `test_the_very_next_refresh_shows_frozen_machines_and_a_paused_run`.

**Cost.** One more call in each refresh, and a brief status of each job that has nodes.
