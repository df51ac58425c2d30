# A waiting run did not name the leader's disk

**Fixed.** Found by the fault simulator, in seeds 9550000000000770508 and …770566 of release 0.3. Nothing was lost.

**How it showed.** The only coordinator restarted on a disk that hangs for writes. A run without nodes then said `waiting for nodes of its own`, or `suspended to make room`, for as long as the disk hung.

**Cause.** A leader opens a run's circuit from its own disk before it gives the run nodes. Status said so only of a run that had nodes already.

**Fix.** It says so of every run that wants nodes. The wait itself is as documented: only a second coordinator can end it.

**Test.** `test_a_waiting_run_names_the_disk_on_which_the_only_coordinator_cannot_open_its_circuit`. The seeds' check asked only the run's controller, of which there was none, and [now asks status](../../testing/fault-test-changes.md).

**Cost.** None.
