# What a researcher kept in the store counted to no quota

**How it showed.** By arithmetic only. On four nodes a checkpoint's event has 0.8 to 2 KB, a run keeps 10,000 events, and a researcher 1,000 runs. That is up to 20 GB,
and etcd refuses everybody's submissions from 6.5 GiB on. It would take days of runs with frequent checkpoints.

**Cause.** `kept_bytes` counts only files.

**Fix.** A submission is refused while its sender's histories and lists of files are estimated at 2 GiB or more (`service/submitting.py`).
As at any quota, runs that were confirmed before go on. So those can still fill the store, and the operator must then [delete some](a-full-store-had-no-way-out.md).

**Test.** `test_long_histories_count_against_their_owner_until_they_are_shortened`.

**Cost.** A researcher with very long histories must delete runs sooner.
