# A run waits long after a cut is mended

**It is still open.** A fix for two workers was taken back. No answer is wrong, and nothing that was saved is lost.

**Found by** a model, in an independent test of [a fix for short cuts](a-run-stayed-queued-after-a-short-cut.md). Two other models repeated it on real processes. For one of them, 7a6028b3 went on after 18 and 25 s where ours took over 130 s, so with two workers this was probably a regression. It was not traced to a commit.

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

**The fix for two workers (f9450b50).** While their link is known to be broken, neither is avoided. A run that fits one machine keeps to one anyway, and the attempts of another are all that tries the link.
That alone mended cuts of up to 200 s in the simulator. After one of 600 s the run still waited for over 699 s, as the link had been forgotten during a long patience. So giving an attempt up now renews the note of its broken links.
After cuts of 45, 200, 600 and 900 s, the run is then done in 2 s. With three workers and one broken link, it takes 30, 9, 375 and 75 s.

On real processes it went on within 1 s of the mending, in eight trials.

**Why it was taken back.** An independent test of it, by a model, found three regressions while the cut lasts:

- The stalled run had both workers to itself for a turn of 300 s (`reserve` in `protocol/placement/parties.py`), so other users' small runs stayed queued, one for 278 s. Before, it spent most of a cut with no nodes, and they took under 2 s. In two other scenes they waited for 33 and 79 s even without the fix.
- A run that [fits only the larger worker](a-run-stalled-though-the-larger-worker-could-hold-it.md) stalled for the whole cut.
- So did one that had run out of memory on the smaller, even with a fix for that.

The old bug delays one run, and a restart of the leader ends it. The fix delayed everybody's, for as long as a firewall stays wrong.
A sound fix must also let other runs come first, and give the stalled attempt up at once for them.

**Test.** `test_a_run_that_needs_all_workers_goes_on_soon_after_a_link_is_mended` in `tests/simulation/memory/test_full_nodes.py`, which is expected to fail.
