# A machine's list of files begins again when a scan finds many new ones

**Fixed.** Nothing was lost, and no answer was wrong.

**How it shows.** A dead folder was still on a disk 600 simulated seconds after all faults had healed.

**Found by.** The fault simulator, seeds 2000000000000931763 and 1000000000000934523, at 24754504. Both have 700 kept runs, and `PAGE_FILES` of 1.

**Cause.** A file keeper lists its files to a new leader a page at a time. If a scan found more than a page of files that it did not know, it listed all of its files again from the start.
With pages of one file, two new files are enough, and a whole list takes five minutes.
The real page has 1,000 files, and ten pages go in a second, so on a real cluster this cost seconds. But any change to the stories could make a seed of the suite meet it, as 2000000000000000003 did once.

**Fix.** Only the runs of the new files join those that are still to be listed.

**Test.** `test_more_than_a_page_of_unexpected_files_is_listed_without_all_the_others` in `tests/simulation/test_shrunken_limits.py`.

**Cost.** None.
