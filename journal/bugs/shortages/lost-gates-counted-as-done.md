# A run that waited showed the gates that it had lost as done

**How it showed.** A node died as its run was being suspended. Status said 21,406 of 25,957 gates, and nothing unsaved. The run had no checkpoint, and resumed from gate 0.

**Found by.** The audit, seed 4200.

**Cause.** The leader kept the lost attempt's progress until the next one began.

**Fix.** Without an attempt, status counts the gates of the newest checkpoint (`protocol/leader/status.py`).

**Test.** "shows what is left" in `tests/simulation/test_saving.py`.

**Cost.** None.
