# On a full disk, large results could not be fetched

**How it showed.** The leader's disk was full, and the advice was to fetch results and then delete runs. But a result of 3 MB, and a ladder's of 70 KB, ended in "No space left on device". Nothing was lost.

**Found by.** An independent test of the operator's tools.

**Cause.** A child writes such a result into the leader's data folder, where nothing keeps room for it.

**Fix.** If that folder is full, the work is done again among the temporary files (`Results.work_on` in `service/assembling.py`).

**Test.** `test_on_a_full_disk_results_can_be_fetched_and_deleted_even_after_a_restart` in `tests/launch/test_store_trouble.py` now fetches such a ladder too.

**Cost.** Such a result may be begun twice. `TMPDIR` must have room for it, and a coordinator that is killed meanwhile leaves a folder there.
