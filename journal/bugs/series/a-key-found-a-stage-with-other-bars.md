# A key found a stage that followed a series with other bars

**Found** by a model, in an independent test of [the fix before it](../upgrades/new-bars-hid-a-stage-from-its-key.md). No release had it.

**How it showed.** A first stage ran at the cap 4, and a second followed its result under a key. The first was done again with the caps 2 and 4, for error bars. The second's command then returned its old job, whose earlier points had no bars. Commit 7a6028b3 refuses that (P52).

**Cause.** A ladder's values and state are those of its largest cap, so the two series differed only in their errors. That was excused for any job.

**Fix.** It is excused only for a job that was stored without a past, as those of earlier releases were. The compiler's edition would not do, since a repeat raises it. For such a job, other smaller caps still cannot be told from today's bars, and the README says so.

**Test.** `test_but_not_one_that_follows_a_series_with_the_same_values_and_other_bars` in `tests/release/test_staged_jobs.py`.

**Cost.** A later release that changes the bars again needs a sign of its own for the jobs of this one.
