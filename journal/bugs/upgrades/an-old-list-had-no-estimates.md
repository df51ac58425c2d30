# A list of release 0.2 had no estimates

**Fixed in part.** Found by an independent test of the operator's tools and of the core, by a model. After the upgrade, each circuit of a finished list had 12 bars and no estimate. A single circuit had all 12.

**Cause.** A node saves a small member as a finished result. Release 0.2 knew no estimates, and dropped the probes once it had made the bars.

**Fix.** `with_missing_estimates` gives such a result the limit that the rule sets to any estimate: the bar, or where that is withheld, the furthest that the value can be off. That covers tables, series and each rung.

Our first guess was to work the estimates out from the saved rungs. But those have only values and final weights, and most terms of the rule need the probes. A rule without them would not be the one that was calibrated, and could be too small. To compute the members again is what P71 forbids.

**Test.** `tests/release/test_old_estimates.py`.

**Cost.** None for later results. These estimates are no tighter than the bars, which stays open: `tests/open_bugs/operating/old_list_has_loose_estimates.py`.
