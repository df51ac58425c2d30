# A copy that could not be read counted for ever

**How it showed.** With a bad sector (EIO) in one copy, nothing was repaired and no disk was reported. One more lost disk left a `done` run with no result.
A bad copy of the program on the leader's machine left its run queued.

**Found by.** The outside review of b0c0a14.

**Cause.** Only a file that could be read, and had other bytes, was removed. An error went to the log, and the name stayed listed.

**Fix.** Whichever process meets the error renames the file to `NAME.unreadable`. The file keeper's next scan unlists the copy and reports the disk, and the
leader makes the copy again. If the disk refuses the renaming too, that process lists the file as if it had been renamed.

Removing the file at once would let an error that passes, or wrong permissions, destroy both copies. So the keeper reads it again every 5 s and takes it back
if it is intact, and the leader gives nothing up while such a file is listed. It is removed when it has been copied afresh.
A process that lacks handles or memory blames no file. A link that leads nowhere is no longer listed.

**Tests.** `tests/simulation/files/test_bad_files.py` and `tests/runtime/test_disk.py`.

**Cost.** The machine gets no new work for 30 s, as after any disk error. If every copy is on a bad sector, the run waits for the operator: see below.
Inventories may now hold names that end in `.unreadable`.

A copy that had been made again on *other* machines stayed, and was read every 5 s until its run was deleted. It now goes once the ledger counts on those others,
or once its run has finished without it: `test_a_copy_that_cannot_be_read_goes_once_others_have_taken_its_place`.

## Read errors that lasted for 30 s retired a sound checkpoint

At first, six errors of the medium made a file count as damaged. So a file system that failed for a minute, as one server of a parallel one does for a part
of its files, cost a run its newest checkpoint, and a finished run its result until it had been computed again. On one host and under Slurm that file system has every copy.

No length of time tells such errors from a bad sector, and two sound disks hardly ever lose the very same file. So the count is gone. One bad copy is still replaced at once.
While no copy can be read, the run waits, and status says `cannot be read there`. `machine gone` of the holders ends the wait, and they go on serving.

**Test.** `test_nothing_is_given_up_for_read_errors_that_last_for_minutes_on_disks_that_otherwise_work`. The simulator's observer no longer takes a bad sector for an excuse to retire a checkpoint.

**Cost.** Availability: a run whose only copy, or both of them, really lie on bad sectors now needs one command, where it went on by itself after 30 s.

**Considered.** Going on from the checkpoint before, and taking the newest back if it reads again. A restart would then not begin from the newest manifest, and a
finished run has no older checkpoint: it would hold its machines for as long as it first took, for errors that may pass in a minute.
