# With short terms of leadership, no checkpoint was ever taken

**How it showed.** With a new leader every 25 s and an interval of 100 s, a run computed for 700 s with no checkpoint and no warning.

**Found by.** The outside review of b0c0a14. The documents of that commit already named part of it as a limit.

**Cause.** Each leader began the interval afresh. It took the time for which the run had computed from the store, where that was written only after 30 s of one term.

**Fix.** That time is committed every 5 s, or as often as every second if `--max-unsaved` is short. A new leader adds one such step, which is the most that can be missing,
and commits at once. It counts the unsaved time towards the interval. Status gives that time even before the leader has opened the run.

**Tests.** `test_checkpoints_keep_coming_although_no_leader_lasts_for_their_interval`. The campaign's `unsaved_work_is_bounded` now counts across leaders.

**Cost.** A small commit for each running run every 5 s, where it was 30 s. After a change of leader, `unsaved_s` may be up to 5 s too large.
