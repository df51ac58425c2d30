# A repeat gave up a sound result whose holders were off

**Found by.** An independent test of [the fix before it](a-deleted-job-was-confirmed-while-a-holder-was-off.md), by a model. No release had it.

**How it showed.** A coordinator lost its disk, and its store was restored. A finished job, which nobody had deleted, was submitted again before its two other holders had started.
Its readings and its kept state were retired, and it ran again from gate 0 (P4b). A job of 0.2 paused instead, and its status advised a change of arithmetic.

**Cause.** One holder that answered without its copy was taken to show a deletion. But a lost disk is the usual reason for a restore, and the coordinator's is the first to answer.

**Fix.** A repeat gives up readings or a point's program only once every holder has answered without its copy, or is written off. Until then it gets 503, with the names of the others.

| Option | Why not |
|---|---|
| Undo the earlier fix | A deleted job would again be confirmed as done, with no result to come |
| Ignore the answer of a blank disk | A disk that was drained after the backup, or has lost one file, answers the same |

**Test.** `test_a_sound_result_is_not_given_up_because_one_holder_has_lost_it_and_the_others_are_off` in `tests/simulation/files/test_deleted_since_backup.py`, which failed before. The finder's script passes on real processes.

**Cost.** The repeat of a job that was deleted waits for every holder of its readings. `machine gone`, `resume --recompute` or deleting the job again ends that wait.
