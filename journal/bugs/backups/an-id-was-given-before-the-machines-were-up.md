# A backup gave out an id before the machines were up

**This bug is fixed:** see [the ending](#the-ending). What comes before that tells how it stood in release 0.2.

**How it showed.** The coordinator's host was lost, and a new one got a backup. A circuit was submitted ten seconds before the nodes started.
It was confirmed as r2, which the backup lacked, and `result r2` gave another circuit's answer.

**Found by.** An attack on the fixes for backups.

**Cause.** A new leader waited only five seconds for a second machine. It then drew the id, although the run could not be confirmed until that machine came, whose [mark](an-id-was-given-out-again.md) was then too late.

**Fix.** In `protocol/leader/disk_watch.py`, a store that has been used gives no id until two machines have listed their files in this term. The client asks again, as for any run that is not confirmed.
The second machine may be new, or have been off since the backup. So if the coordinator has started without its note `last-job`, and a machine that the store knows is unheard, at least 100,000 ids are skipped.
An attack on that had a backup leap onto the ids of the newer store's own leap. So a leap also goes at least to the number of seconds since 2026: `test_a_backup_does_not_leap_to_the_ids_that_an_earlier_leap_gave`.
An upgraded coordinator has no note either, and so may leap.

We first made every store wait. But one that has had no run, token or declaration is no backup worth the name, and tests rightly expect its first run to show as unconfirmed.

**Tests.** `test_a_backup_gives_out_no_id_before_it_has_heard_a_second_machine` and the next in `tests/simulation/files/test_restored_store.py`, and the last in `tests/runtime/store/test_last_job.py`.

**Cost.** While a new leader has heard no second machine, a submission is not listed as unconfirmed, and its client uploads it again until one answers or it gives up.
Ids can leap once after a coordinator is replaced or added, even without a backup, and after each start of one that cannot keep its note.

**Three more cases.** The note was lost, but the coordinator was restarted before the first submission, or the backup had no run, or it knew none of the machines that were off.
A note that is begun beside a used store is now labelled as lost, until that coordinator sees the next id given out. While it is, ids leap whoever is up.
Only a cluster in one folder (`--dir`) keeps the old condition, as it starts every machine that it has ever had.
A new cluster notes 0 before its first token, and so does not leap. The tests are the last three in `test_last_job.py`, `test_a_backup_whose_note_was_lost_leaps_though_it_misses_no_machine`, and
`test_ids_leap_after_a_note_was_lost_though_the_coordinator_restarts_before_anybody_submits` in `tests/launch/test_data_folders.py`.

So on fixed machines, ids now always leap once after the upgrade, and after the note has gone with a host or with the old keys. Format: `last-job` has a label, as `last-count-NAME` has. One without it is still read.

**A hole in that fix.** An attack on it put one backup back twice, on the day after an upgrade, and both stores gave out the same id. For 28 hours after a leap, the date was
below the 100,000 ids that are always skipped, so every leap from that backup was the same. A leap now always ends in the date's last five digits, and so skips up to 200,000 ids even then.
The test is `test_nor_does_a_backup_that_was_made_soon_after_a_leap`. Two leaps can still meet, if no machine that is up knows of the first: when its store gave out more than an id a second,
when the second comes a multiple of 100,000 s later, to within as many seconds as ids were given, or when the clock is wrong. Stores that know nothing of each other can only make that unlikely.

**What is still open.** An id is given again if two machines are up and neither knows it, and the note is as old as the backup: it was put back too, or its coordinator has been off since.
All that is in reach is then as in a cluster that never had that run. That test is expected to fail. It is the same if the note was lost and the backup looks like a new cluster:
it is from before the first token, or has no run and was put back after a start with a blank store.
**No fix is left to try.** Only a wait for every machine would help, and any dead one would then stop all submissions. Even that would miss machines that joined after the backup.

## The ending

[Tags](../../saving/harmless-backups.md) have replaced all of the above. A full id has the tag of its term, so it is new whoever is up. The waits and leaps are gone, and a short id that is also a stray's is refused. The test is `test_an_id_that_only_an_absent_machine_knows_is_not_given_again_and_its_short_form_is_refused`, in `tests/simulation/files/test_restored_store.py`.
