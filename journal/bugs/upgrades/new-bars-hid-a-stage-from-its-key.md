# New error bars hid a stage from its key

**Fixed.** Found by an independent test of fixes, by a model.

**How it showed.** Commit 7a6028b3 ran `submit --after run:r3 --key K`, where r3 had a series with error bars. After the upgrade the same command was refused as another circuit. Without bars it found its job.

**Cause.** The command sends the earlier result's series, and a result always gets today's bars. The job's stored series had the old ones, and the two files had to be equal.

**Fix.** They may differ in their errors, and in nothing else (`service/same_job.py`). That holds [only for an earlier release's job](../series/a-key-found-a-stage-with-other-bars.md).

**Test.** `test_so_does_one_that_follows_a_series_whose_bars_have_changed_since` in `tests/release/test_staged_jobs.py`.

**Cost.** Such a repeat starts one more child. The job keeps its stored series, so those earlier points keep their old bars, as they do in `bondchain result`.
