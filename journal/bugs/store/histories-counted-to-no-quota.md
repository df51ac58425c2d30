# What a researcher kept in the store counted to no quota

**How it showed.** By arithmetic only. On four nodes a checkpoint's event has 0.8 to 2 KB, a run keeps 10,000 events, and a researcher 1,000 runs. That is up to 20 GB,
and etcd refuses everybody's submissions from 6.5 GiB on. It would take days of runs with frequent checkpoints.

**Found by.** Not recorded. It was shown by arithmetic.

**Cause.** `kept_bytes` counts only files.

**Fix.** A submission is refused while its sender's histories and lists of files are estimated at 2 GiB or more (`service/submitting.py`).
Runs that were confirmed before went on, and could still fill the store. So from 3 GiB on the owner's runs are suspended to a checkpoint, and status says why (`protocol/leader/store_quota.py`).
They go on by themselves within 10 s of a deletion. Shortening their histories instead would not have bounded the lists of readings.

The quota [shrinks when the store is nearly full](a-few-researchers-filled-the-store.md).

**Tests.** `test_long_histories_count_against_their_owner_until_they_are_shortened` and `test_the_runs_of_one_who_fills_the_store_pause_until_they_delete_some`.

**Cost.** A researcher with very long histories must delete runs sooner. Every 10 s the leader goes through the kept runs of each owner who has one under way.
