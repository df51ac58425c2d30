# A series was read unseen

**How it showed.** In the audit, five runs with a bra showed no progress in their status for 15 to 36 s. Each was a series, on starved nodes.

**Found by.** The audit.

**Cause.** A bra makes every reading a traversal, and those can fall far behind the gates. Nodes counted only the steps of the last reading. So a run whose gates had ended stood at "reading 0%" until the earlier readings were done,
and one whose gates waited for a reading showed nothing at all, unless a single step took over a second. We found this by reading the code, and did not replay the audit's runs.

**Fix.** Nodes count the steps of every traversed reading. A run is in the phase `reading` once its gates have ended, or have stood for two seconds while a reading that all sites have reached is unfinished.
Its share is of the readings that it then waits for. Local readings before the last are not counted, as the native loop makes them along with the gates.

**Not explained:** the gate whose share stood at 7% for 41 s, in the same audit.

**Tests.** `test_a_run_that_waits_for_readings_of_its_series_shows_how_far_they_are`, and `test_status_shows_the_progress_of_a_series_whose_readings_hold_up_its_gates`.
