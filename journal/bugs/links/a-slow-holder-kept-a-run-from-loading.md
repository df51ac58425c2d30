# One slow link, of a machine that only held a copy, kept a run from loading

**How it showed.** A follower's link fell to 1 Mbit/s. After 45 s the run was at gate 0, with 3 restarts, and all four sound workers were put aside.

**Found by.** A test of the core under faults.

**Cause.** The leader offered another source each second, but a fetch ends only after 5 s of total silence, and outlived every restart.

**Fix,** in `protocol/cluster/slow_sources.py`. If an attempt waits for a fetch that has got under 0.5 MB/s for 2 s, its source becomes the last choice for two minutes, and the fetch is called off.
The slow end may be the receiver, so the last holder is never left, and nor is a fetch that is 30 s old.

**Test.** `test_a_fetch_that_trickles_is_called_off_only_if_a_better_holder_is_left` in `tests/simulation/test_reasons.py`.

**Cost.** A loader whose own link is slow loses about 3 s for each holder but the last.

**Limits.** Status does not name the slow machine. The leader's own fetches for a result are not covered.
