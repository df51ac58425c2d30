# A deleted ladder or stage did not come back

**Found** by a model, in an independent test of [the fix before it](a-deleted-job-was-confirmed-without-its-files.md). In each case a finished job was deleted, and an earlier backup restored.

| How it showed | Cause | Fix |
|---|---|---|
| A ladder that was submitted with one more cap gave no result (P51) | The new cap reopened the job, and only a job that was done could count as deleted | So can one that is being extended. Rungs that ended after the restore are not looked at, as the new one may be done within a moment |
| A job that started from another run's state was never confirmed (P37) | The state's note was read from the job's own inputs, which no disk had | It is then made again from that run, and used only if note and shards are the very same files. The repeat also waits for its copies of those shards |
| If that other run was gone too, `submit` confirmed the job without its files. The new test found this | The command then looks for a job that the same command has made | That search leaves out a job that seems deleted, so the command is refused |

We first meant to judge the ladder before its extension. But if the leader died in between, the next try would have seen an ordinary job under way.

A further independent test, by a model, found that the refusal said that the other run kept no state. It may keep one in other files, if it was computed again or an earlier release wrote the note. The refusal now says only what is known, and that the job may be deleted again.

**Tests.** `test_deleted_jobs_also_come_back_with_more_caps_or_with_the_state_of_another` in `tests/cli/test_store.py`, and the last of `tests/release/test_staged_jobs.py`.

**Cost.** A repeat whose own note is out of reach may have the other run's state read once more.
