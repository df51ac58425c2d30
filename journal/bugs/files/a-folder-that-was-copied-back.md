# A folder that was copied back under running nodes lost its files

**How it showed.** An operator moved two runs' folders to another disk for a while, as the guide allows, and copied them back. One run's kept state was retired and computed again.
The other was failed, as "every copy of the submitted circuit is gone". The files, which were whole by then, were deleted.

**Found by.** An independent test of the operator's tools.

**Cause.** `cp`, `tar`, `scp` and a `mv` between disks write a file under its final name. The file keeper checks new files first, found the large ones short, and named them damaged. That is proof of loss once it has happened on each holder.
And a file that was set aside on a machine which the ledger does not name was deleted at once, even if there was no other.

**First fix.** A file with wrong bytes is only set aside while any process has it open for writing, which a lease shows, and is taken back once it is whole (`is_arriving` in `runtime/disk.py`).
A file of full size is judged anyway once it has not changed for ten minutes, since some file systems cannot tell. A file that is set aside is not deleted while the run needs it and none of its holders lists it.

An attack on our first version lost files twice: to a copy that stalled for over ten minutes, as that limit held for short files too, and to a half-copied file of another run, which passed for a copy.

Waiting for every changed file to settle would need no lease. But it would put off the verdict on real damage, and a copy can stall for longer than any such wait.

**Test.** `test_a_file_that_is_set_aside_on_another_machine_stays_while_it_is_the_only_one` in `tests/simulation/files/test_bad_files.py`.

**What that left open.** If the copying of one file was broken off on every holder, it was given up, though the operator still had its source.
Such a file is short and has no writer, exactly as one that a disk has cut short, so no check can tell the two apart. And where there are no leases, as on NFS, a short file stayed set aside for ever.

**The ending.** The two need not be told apart, now that [giving up forgets nothing](../../saving/taking-back.md). Any file with wrong bytes is named damaged, damaged files are read again,
and what was given up is taken back once it is whole. The lease and `is_arriving` are gone. The price is that a job can be called failed while its circuit is half copied on every holder at once.
The expected failure asked that a short file is not named damaged. In its place, `test_a_copy_that_was_broken_off_on_every_holder_loses_nothing_once_it_is_done_again` in
`tests/faults/scenes/test_wrong_verdicts.py` and the cases "broken off" of `tests/simulation/files/test_taking_back.py` ask that nothing is lost.
