# A deleted job of an earlier release was never confirmed again

**How it showed.** A job of 0.2 or 7a6028b3 was deleted after the upgrade, and a backup brought it back without files. Its repeated submission was told to ask again, for ever.

**Who found it.** An independent test of the operator's tools, by a model.

**Cause.** Today's compiler makes other bytes of the circuit, so the old program is needed for a comparison. That no disk has it was taken for an outage.

**Fix.** If the job seems deleted since the backup, the submission is refused, and the message says to delete it again first. To put the new program in its place unasked would be unsound, as nothing shows that it is the same circuit.

**Test.** `tests/release/test_staged_jobs.py`, where the command gave up with 1 before.

**Cost.** One more command for the user. A job that the backup has as unfinished cannot be told from one whose disks are late, so its submission is still told to ask again until it is deleted.
