# A trash got an upload refused that would fit

**Found by** an independent test of [the fix for what could never fit](what-could-never-fit-emptied-the-trash.md), which caused it.

**How it showed.** A quota had room for 2.5 times a start state, and 2 of those were in the trash. The submission was refused, as "not even an empty trash would leave room". It was confirmed once the trash had been removed by hand.

**Cause.** After a refused write, the upload had to fit three times. It takes that much only where both of its saved copies share the room.

**Fix.** It must fit once, and once more for each saved copy on this disk.

**Test.** `test_an_upload_that_a_quota_cuts_short_is_refused_for_good_only_if_no_erasing_would_fit_it` in `tests/runtime/test_trash.py`. The earlier fix had dropped the only test of an upload that is cut short.

**Cost.** None. A circuit's text is still counted as if its program were as large.
