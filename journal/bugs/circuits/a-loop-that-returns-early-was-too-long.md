# A loop that returns early was refused as too long

**This is fixed.**

**How it showed.** It had 4,000 gates, and was said to have over 100 million.

**Found by.** An independent test of the fixes to circuits, by a model.

**Cause.** The new count of a loop's gates took all passes for certain.

**Fix.** A loop that can return counts for nothing in advance.

**Test.** `test_the_passes_after_a_return_do_not_count`.

**Cost.** None.
