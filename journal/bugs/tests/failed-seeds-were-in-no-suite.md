# Seeds that had failed were in no suite, and one test had a race

**How it showed.** Ten seeds of the campaign had once failed, and nothing ran them again. And `tests/service/test_queries.py` failed once by chance.

**Found by.** The outside review of b0c0a14.

**Cause.** The seeds were written down only in the journal. The test suspended a run that lasts a few seconds, and so failed if it was held up for longer.

**Fix.** `make faults` runs those seeds. The list of faults has grown, so a seed no longer draws what it did: where one kind of fault was the cause, the seed is
[also run with only that kind](../../testing/fault-test-changes.md#gates-behind-an-early-stop-and-more-seeds-that-once-failed). In the test, a trap holds the run until it has been suspended.

**Tests.** `make faults`, and `test_a_suspended_run_gives_up_its_nodes_shows_its_series_so_far_and_ends_right`.

**Cost.** `make faults` takes over an hour.
