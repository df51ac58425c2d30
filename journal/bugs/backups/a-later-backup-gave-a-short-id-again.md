# A later backup gave a short id again

**Found** by a model, in an independent test of a fix. Only the coordinator's unit had `BONDCHAIN_NOTES`. After Monday's backup, jobs were r100002 and r100003. After Tuesday's, one was r100003 again.

**Cause.** The coordinator took its note for missed by the restore only if it had reached the restore's first number. It could not ask for less, because each start raised the note to just below that number.

**Fix.** Skipped numbers are no longer noted until a job follows them. So the comparison is needless: a restored store's first job always comes 100,000 after the note.
Reading the note before raising it would not have done, as a second start before any job would meet the raised one.

**Test.** `tests/runtime/store/test_restored.py`.

**Cost.** A store that an earlier build has restored and started, and that has had no job since, skips 100,000 numbers once more.
