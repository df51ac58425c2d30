# A sweep had no report, and no table showed its parameter

**This is fixed.**

**How it showed.** `report` refused a sweep or a list. The page of a saved point said "point 5", and neither `result` nor the dashboard gave its angle.

**Found by.** An independent test of the dashboard and the reports in a browser, by a model.

**Cause.** A cluster kept only each point's angles, which are formulas of the parameters, or its program. It knew no names.

**Fix.** The compiler notes up to four parameters of each point in the list of members, from where they reach `origin.swept`. Tables have a column for each, and the report draws the values against the one that varies, or else by member. `--member` gives one member's page. Two other ways were weighed and not built: all values can be gigabytes in the leader's memory, and values in a member's name would have to be parsed back.

**Test.** `tests/report/test_member_figures.py`, which crosses sweeps with error bars, shots and kinds of observables.

**Cost.** A few bytes for each point. A sweep that 0.3 stored on a cluster has no such column, and one that it saved to a file has no names.
