# An exported state could not continue its series

**Found by.** An independent test of the fixes to start states, by a model.

**How it showed.** `after=first, start_state=first.state.to_arrays()` was refused. Yet after a result that kept no state, an orthogonal state with equal readings was accepted.

**The cause.** A state that names no run was refused unread in the first case, and judged by its readings in the second.

**The fix.** If the result's own state is at hand, their overlap decides, for which both are loaded. Otherwise an imported state is refused. Comparing digests failed, since a result's covers the clocks of its run. Only results and states from before release 0.3 still go by readings. Arrays hold no record of truncation, and a warning says if one was lost.

**The test.** `tests/results/test_past.py`.
