# Open: an extension that an earlier version began has nothing to go back to

Such a job has no `finished_form`, so cancelling it [still drops its kept state](cancelling-destroyed-the-finished-result.md). Its points stay, and `result --partial`
gives them. The arithmetic has changed, so after the upgrade the extension cannot finish either.

**Test.** `test_an_extension_of_an_earlier_version_can_be_cancelled_too` in `tests/simulation/files/test_extensions.py`, which is expected to fail.

**Not tried yet.** The ledger does not say that the job was ever done, nor with which caps or tolerance. Only its history does, which the leader does not read.
The service could work the form out from that history, and send it with the command to cancel.
