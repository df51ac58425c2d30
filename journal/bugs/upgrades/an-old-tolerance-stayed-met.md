# A tolerance of an earlier version stayed met, whatever its bars had become

**How it showed.** Bars are worked out whenever a result is fetched, so those of a finished run grew with the upgrade: 2.5e-8 for 5.7e-9 in the kept cluster of
b0c0a14. But `tolerance_met` came from the decision in the ledger, so a result could say that it was met beside bars that were above it.

**Found by.** An attack on the earlier fixes.

**Fix.** The result holds the decision against its own bars, and otherwise says that the tolerance was not met.

**Test.** `test_a_tolerance_is_not_met_if_the_bars_have_since_become_wider`.

**Cost.** One more pass over the bars. Status still tells of the old decision.
