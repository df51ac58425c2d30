# Repairs waited behind third copies

**Fixed.** In the audit with seed 7401002, after machines were replaced, results and a kept state stayed on one disk for over 135 s. Nothing was lost, but P8 allows 120 s.

**Cause.** The round over the kept runs stops while 32 of them are being repaired. A run that only made a third copy counted as one of those, and its transfers shared the disks.
In the simulator, with 200 kept runs and two of five machines off, the last of 138 files with one copy became safe only after 558 third copies.

**Fix.** The round stops only for repairs, and runs that are not under way make no spare copies while any of them is being repaired. A repair that has been stuck for 60 s holds nobody up.
The first of those changes was not enough by itself: 258 third copies still came first, since a run that is repaired has other files too.
The auditor then found that one stuck repair slowed third copies to 45 files a minute: spare copies crowded it out, and it came back as if it were new. It now keeps its place.

**Cost.** A drain takes longer, as it waits for the third copies that replace its own. A run that finds no place among the 32 waits for a later round.
In the simulator, a disk with 1,505 files of 500 jobs is drained in 14.0 s, and one with 3,005 in 24.8 s. Commit 7a6028b3 took 7.9 s and 15.9 s.
With no limit on spare copies the first takes 4.6 s, but that limit is what lets repairs go first.

**Test.** `test_files_with_one_copy_left_are_repaired_before_the_others_get_their_third` in `tests/simulation/files/test_third_copies.py`.
