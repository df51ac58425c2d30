# Machines under notice trusted a copy that nobody had read

**Found by.** A model that went through our own records for admitted losses, and then showed it on real processes.

**How it showed.** One bit of the staying machine's copy of a circuit had rotted. The two other holders got notice, and left after 1 s of their 60. No sound copy remained (P88, P7).

**Cause.** Under notice a listed copy counted as safe, so that a reboot need not read other disks.

**Fix.** A copy is safe only once it has been read, under notice as in a drain. The switch between the two is gone. A read that fails also brings the file keeper's next scan forward, since on a disk with many files it could be a minute away. See [the design](../../saving/last-copies.md).

**Test.** `test_a_copy_that_has_rotted_on_the_machine_that_stays_…` and the generated `test_no_last_sound_copy_leaves_…`, in `tests/simulation/files/test_last_copies.py`.

**Cost.** A reboot of a machine with 10,000 small files takes 22 s, and took 1.2 s. With a few files, or 512 MiB in 16 cached ones, it takes 1.2 to 1.5 s as before.
