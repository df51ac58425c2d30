# A run waits long after a cut is mended

**It is still open.** No answer is wrong, and nothing that was saved is lost.

**Found by** a model, in an independent test of [a fix for short cuts](a-run-stayed-queued-after-a-short-cut.md). Another model repeated it on real processes.

**How it shows.** A run needs the memory of both of a cluster's workers, and the link between them is cut. Once it is mended, the run stays paused, "waiting to try again", where P36 allows 30 s. Without a cut, the run takes 3 s on real processes.

| Length of the cut | Wait on real processes | Until it is done, in the simulator |
|---|---|---|
| 20 s | | 2 s |
| 45 s | 108 s | 110 s |
| 200 s | Over 420 s | 483 s |
| 600 s | | 83 s |

**Cause.** When an attempt is given up for a link, one machine is avoided for six times the run's patience, which doubles with each such attempt (`_time_out` in `protocol/run/health.py`). By the constants, that can reach over four hours.
The run then runs out of memory on the other machine, and waits for the avoided one (`wants_no_nodes` in `protocol/run/quarantine.py`). Nothing tries the link meanwhile.

**What was tried or argued.**

| Option | Verdict |
|---|---|
| Avoid a machine for one patience, not six | The test passes. But the wait still doubles, and all runs would meet a broken link six times as often |
| End the avoidance when a run waits for that machine | Not built. It would hand a machine that is still cut off to every other run too |
| Give avoided nodes only to runs that are short of memory, as slow nodes are given | Not built, but the likeliest fix. The scheduler, the prospects and the present owners must all agree on it |

**Test.** `test_a_run_that_needs_both_workers_goes_on_soon_after_their_link_is_mended` in `tests/simulation/memory/test_full_nodes.py`, which is expected to fail.
