# A copy of a running store gave a short id again

**Found by** the project's own records.

**How it showed.** Known from the code: the copy was put back while the disks with later jobs were off, and a new job got one of their numbers.

**Cause.** The coordinator noted only [the first job of each start](a-plain-copy-gave-a-short-id-again.md), which such a copy has.

**Fix.** It notes every job, and syncs only the first two notes.
A copy that includes the keys' folder is still open. Its note could be known for a copy by its inode, but so would that of a folder which was merely moved, and two copies would skip to the same number.

**Test.** `test_it_has_the_last_job_so_that_a_copy_of_a_running_store_lacks_it` in `tests/runtime/store/test_founded.py`.

**Cost.** One unsynced write of a few bytes for each commit that takes in jobs. A power cut can lose the last notes.
