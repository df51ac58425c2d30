# Work that is done while nobody leads is not counted as unsaved

**This is fixed.**

**How it showed.** In the simulator, a leader loses its term and the next begins 6 s later. The nodes compute all the while, but `unsaved_s` grows by only 3 s in 9.
So the next checkpoint and the warning of `--max-unsaved` come late by that difference. It adds up if leaders change often. Nothing saved is lost.

**Found by.** Review of the fix for [a paused leader](a-paused-leader-missed-unsaved-work.md).

**Cause.** A new leader takes the work clock from the store, and adds one step of 1 to 5 s ([why](../files/short-terms-stopped-checkpoints.md)). It does not know for how long the nodes went on
with no leader. They stop at the horizon, which is usually 10 s or 128 layers ahead, whichever is more.

**What was tried.** The nodes' own clocks, which mend the case of a paused leader. A leader compares them with their readings before the gap, and trusts them for no more than the gap's length.
A new leader has neither figure. Their readings alone will not do: they go on while a run is paused for a broken link, and a guest could claim any time.

**Fix.** Each node remembers when its slowest site passed each layer, and reports how long it has computed since the newest checkpoint's (`protocol/node/work_clock.py`). Any leader puts its clock forward to the word of the node that has the slowest site.
That needs no earlier reading, and nothing in the store. A node's clock stops a second after its last task, so a pause adds nothing. A guest that has the slowest site could still claim any time, which would cost its own run a false warning and more checkpoints.

**Test.** `test_work_that_is_done_between_two_terms_counts_as_unsaved` in `tests/simulation/test_saving.py` failed before the fix.
