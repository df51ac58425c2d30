# A power cut brought erased files back to a drained disk

Nothing was lost that had not already been rightly erased.

**How it showed.** A disk said `DRAINED`, and held the only copy of a shard that the store listed.

**Found by.** The fault simulator, seed 9100000000000931156, at e34890f8.

**Cause.** A run was cancelled at 21 s, and its checkpoint was erased on every disk. Erasures are not synced, as a file that comes back is normally just erased again.
At 31 s one of those disks was given the file `DRAINED`. At 33 s a power cut brought the shard back to it, and a backup from before the cancellation was put in place.
The disk now had a file that had been read on no other, though it says that of all its files (P87).

**Fix.** `Disk.record_drain` syncs the file system before it writes `DRAINED`. The other choice was to let the check excuse such files, which would have made it weaker.

**Test.** `test_no_power_cut_brings_erased_files_back_to_a_disk_that_says_drained` in `tests/simulation/files/test_draining.py`, which fails without the fix. The seed is in `test_swapped_stores.py`.

**Cost.** One `syncfs` at the end of a drain. It also waits for what other programs have written to that file system.

**What is left.** A drain does not wait for files that are about to be erased. If the store is swapped in the moment between `DRAINED` and their erasure, a backup may list them too. No seed has shown that.
