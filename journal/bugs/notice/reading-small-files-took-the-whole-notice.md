# Reading small files took the whole notice

**Found by** an independent test of the fixes to notice, by a model.

**How it showed.** With 4,000 small files and syncs of 30 ms, a reboot took all its 20 s.

**Cause.** After reading a copy, the staying machine synced four folders, in case the writer had died before it did.

**Fix.** A file that its keeper lists has been synced already, and is only read.

**Test.** `test_reading_the_copies_that_stay_takes_no_syncs`, in `tests/simulation/files/test_spending_a_notice.py`.

**Cost.** None.
