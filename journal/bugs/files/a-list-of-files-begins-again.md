# A machine's list of files begins again when a scan finds many new ones

It is open. Nothing is lost, and no answer is wrong.

**How it shows.** A dead folder was still on a disk 600 simulated seconds after all faults had healed.

**Found by.** The fault simulator, seeds 2000000000000931763 and 1000000000000934523, at 24754504. Both have 700 kept runs, and `PAGE_FILES` of 1.

**Cause.** A file keeper lists its files to a new leader a page at a time. If a scan finds more than a page of files that it did not know, it lists all of its files again from the start (`FileKeeper._list_afresh`).
With pages of one file, two new files are enough, and a whole list takes five minutes.

**Why it was left.** The real page has 1,000 files, and ten pages go in a second. So it takes over 1,000 unexpected files in one scan, and costs seconds. It was found too late for a change to the listing to be tried on many seeds.
The likely fix is to queue only the jobs of the new files.

**Test.** `test_more_than_a_page_of_unexpected_files_is_listed_without_all_the_others` in `tests/simulation/test_shrunken_limits.py` is expected to fail.
