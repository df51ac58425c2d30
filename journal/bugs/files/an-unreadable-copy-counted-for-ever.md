# A copy that could not be read counted for ever

**How it showed.** With a bad sector (EIO) in one copy, nothing was repaired and no disk was reported. One more lost disk left a `done` run with no result.
A bad copy of the program on the leader's machine left its run queued.

**Cause.** Only a file that could be read, and had other bytes, was removed. An error went to the log, and the name stayed listed.

**Fix.** Whichever process meets the error renames the file to `NAME.unreadable`. The file keeper's next scan unlists the copy and reports the disk, and the
leader makes the copy again. If the disk refuses the renaming too, that process lists the file as if it had been renamed.

Removing the file at once would let an error that passes, or wrong permissions, destroy both copies. So the keeper reads it again every 5 s and takes it back
if it is intact, and the leader gives nothing up while such a file is listed. It is removed when it has been copied afresh. It counts as damaged, but stays, after six errors of the medium
on a disk that otherwise works. An input is never given up for read errors, as it cannot be computed again. A process that lacks handles or memory blames no file. A link that leads nowhere is no longer listed.

**Tests.** `tests/simulation/files/test_bad_files.py` and `tests/runtime/test_disk.py`.

**Cost.** The machine gets no new work for 30 s, as after any disk error. If every copy is on a bad sector, the run waits 30 s before it computes that file again.
Inventories may now hold names that end in `.unreadable`.

A copy that had been made again on *other* machines stayed, and was read every 5 s until its run was deleted. It now goes once the ledger counts on those others,
or once its run has finished without it: `test_a_copy_that_cannot_be_read_goes_once_others_have_taken_its_place`.

After an upgrade that changed the arithmetic, 30 s of read errors cost a finished run its result for good, as no node could compute it again. Read errors now count as damage
only while nodes of the run's arithmetic are at hand: `test_nor_however_long_they_last_if_no_node_could_compute_the_file_again`.

**Still open: errors that pass late.** If every copy of a shard gives read errors for over 30 s, its checkpoint is retired, even if the errors pass later.
The answer is the same, but the work since the checkpoint before is done again. Nothing tells such errors from bad sectors, so the fix that is left to try is to wait for the operator's word.
`test_nor_is_a_checkpoint_given_up_for_read_errors_that_pass_after_a_minute` is expected to fail.
