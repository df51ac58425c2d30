# Last copies shared a slow link with needless ones

**Found by.** A model, while it showed [another bug](notice-to-all-took-kept-states.md) on real processes.

**How it showed.** On a link of 0.4 MB/s, 60 s of notice saved neither of two last copies that needed 20 s (P88).

**Cause.** Second copies were ordered beside the last ones. Worse, a copy that was late after about 2 s was asked of the next machine, while the first went on fetching it. So every staying machine soon fetched every file.

**Fix.** While last copies move, no copy is ordered that could as well be made later. A receiver is passed over at once only if something is known against it. Otherwise one file at a time is raced: see [the design](../../saving/last-copies.md).

**Test.** `test_last_copies_have_a_slow_link_to_themselves`, in `tests/simulation/files/test_last_copies.py`. `test_one_receiver_in_trouble_…` guards the other side. The fix was tried only in the simulator.

**Cost.** A receiver that is slow or hung, and reports no error, may hold a file up for 17 s in place of 2 s. The repairs of runs that are not under way wait while last copies move.
