# Open: a store from an old backup deletes later points

**How it shows.** A backup of the store is made while a run is active, and is put back after the run has finished. The points that were confirmed
since the backup are deleted on every machine. The run computes them again under other names, so the newer store would not find its own if it came back.

**Cause.** The backup has the store's id, so the data folders are its own. It ends the attempt that it knows of, and a point that an ended attempt
never saved counts as abandoned (`_is_abandoned_point` in `protocol/cluster/scrubbing.py`).

**Test.** `tests/simulation/files/test_restored_store.py`, which is expected to fail.

**Not tried yet.** The folders could note how far the store had got, so that one which is behind them deletes nothing.
