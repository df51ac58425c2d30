# A confirmed checkpoint was called hopeless too soon

**Found by** a model, in an independent test of the fixes to notice.

**How it showed.** The last worker had the only copy of a running job's checkpoint, which needed 26 s of a notice of 40 s. Nothing of the run stayed. 7a6028b3 saved it.

**Cause.** The pace of the first 3 s was taken for the link's, but the first race slows the fetch just then. The link went to the run's next checkpoint, which is as large, and the verdict was never revised.

**Fix.** A confirmed checkpoint keeps the link until its bytes have flowed for as long as the notice has left. It then gives way only if twice its best pace so far would not bring it. Stalls do not count as time on the link.

**Not chosen.** Never giving way at all. Many workers save to each other in seconds, while the coordinators may need minutes for one checkpoint, so each stop of a large job would roll it back. Counting the rivals' bytes would mend races, but no other slow start.

**Test.** `test_a_slow_start_does_not_make_a_confirmed_checkpoint_hopeless`, in `tests/simulation/files/test_spending_a_notice.py`.

**Cost.** Where the confirmed checkpoint really cannot arrive, the next gets half of the notice, and not all but 3 s. If the confirmed one needs between one and one and a half notices, the next gets less still.
