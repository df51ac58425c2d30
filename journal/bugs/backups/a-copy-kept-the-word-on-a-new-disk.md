# A copy of the store kept the word that a disk may be new

**Found** by a model, in a reading of the code. On real processes, a store that was copied just after `machine serve` called a bare mount point drained, while its disk had a result's last copy.

**Cause.** The word was used up only in the store, so each copy could use it again.

**Fix.** Each word has an id, and the machine notes the first folder that it has under that id. Any later term goes by that note.

**Test.** `test_a_mount_point_is_not_drained_under_a_copy_that_has_the_word_that_the_disk_may_be_new` in `tests/simulation/files/test_draining.py`.

**Cost.** A small file for each word. A machine that is up writes none if the store uses the word before its next scan, so a copy from those seconds is not covered.
