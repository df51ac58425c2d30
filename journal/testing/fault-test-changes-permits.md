# Fault tests that changed with permits for files

The reasons are in [permits-for-files.md](../sharing/permits-for-files.md). No limit, timing, workload or seed has changed.

| Test | Change | Reason | Independent check |
|---|---|---|---|
| The simulator's `Process._fetch` | It refuses a node that lacks the right permit, as the real server does | Otherwise a forgotten permit would pass | Not yet |
| `fetch_no_points` in `test_stalls.py`, `unreachable` in `test_saving.py` | These stand-ins take the permit as a further argument | The call that they replace has one | Not yet |
