# A copy was read after its check, and by its path

**How it showed.** One bit flipped in the leader's copy of a request while more shots were submitted. The job ended with 95 of 96 shots and a wrong mean.

**Found by.** A record of clients' calls under faults that was checked against the promises.

**Cause.** `Results.work_on` checked a copy, closed it, and handed on its path. The comparison of jobs, the survey of a kept state and the last frame of a status read that unchecked.

**Fix.** Readers get a `SavedCopy`, which has no path to give and checks the bytes of each read. If the work fails and a copy is no longer intact, it begins again with another, up to three times. So a file that vanishes meanwhile is no longer taken for a full disk either.

**Test.** `test_no_flipped_bit_of_a_stored_file_is_read` in `tests/service/test_same_job.py`, and `test_work_begins_again_with_another_copy_if_a_bit_flips_after_the_check` in `tests/runtime/test_impatient_disk.py`.

**Cost.** Reading 128 MiB takes 136 ms in place of 96, and 64 KiB 34 µs in place of 16. A last point of over 2 MiB that a status needs is read in a child, and no longer mapped.
