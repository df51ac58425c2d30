# A folder that was copied back under running nodes lost its files

**This is fixed, but for a copy that is broken off.**

**How it showed.** An operator moved two runs' folders to another disk for a while, as the guide allows, and copied them back. One run's kept state was retired and computed again.
The other was failed, as "every copy of the submitted circuit is gone". The files, which were whole by then, were deleted.

**Found by.** A tester of the operator's tools.

**Cause.** `cp`, `tar`, `scp` and a `mv` between disks write a file under its final name. The file keeper checks new files first, found the large ones short, and named them damaged. That is proof of loss once it has happened on each holder.
And a file that was set aside on a machine which the ledger does not name was deleted at once, even if there was no other.

**Fix.** A file with wrong bytes is only set aside while any process has it open for writing, which a lease shows, and is taken back once it is whole (`is_arriving` in `runtime/disk.py`).
A file of full size is judged anyway once it has not changed for ten minutes, since some file systems cannot tell. A file that is set aside is not deleted while the run needs it and none of its holders lists it.

A tester who attacked our first version lost files twice: to a copy that stalled for over ten minutes, as that limit held for short files too, and to a half-copied file of another run, which passed for a copy.

Waiting for every changed file to settle would need no lease. But it would put off the verdict on real damage, and a copy can stall for longer than any such wait.

**Tests.** `test_a_file_that_is_being_copied_in_is_judged_only_afterwards` and the next in `tests/runtime/test_disk.py`, and `test_a_file_that_is_set_aside_on_another_machine_stays_while_it_is_the_only_one` in `tests/simulation/files/test_bad_files.py`.

**Cost.** Where there are no leases, as on NFS, a file that was cut short stays set aside, so only `machine gone` gives it up. Meanwhile the machine is reported for a file that cannot be read.

**What is open.** If the copying of one file is broken off on every holder, it is given up, though the operator still has its source. `test_a_copy_that_was_broken_off_is_no_proof_of_loss` is expected to fail.
Such a file is short and has no writer, exactly as one that a disk has cut short, so no check can tell the two apart. We could wait for both. But the audit's "damage both copies" cuts files
in half, and requires that their run goes on with no word from the operator. The guide says to use `rsync`, or to stop the node.
