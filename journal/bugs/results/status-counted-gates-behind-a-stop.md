# After an early stop, status had another truncation error than the result

**How it showed.** Three runs of one job stopped at gate 897, each with the reference's truncation error of 0.050 in its result. Their statuses said 0.25, 0.31 and 0.21, and their timelines went on to gate 1,366.

**Found by.** A check of clients' records against every promise.

**Cause.** Sites run ahead of the reading that stops the run. The last frame of the timeline, which status shows, was made from the sites.

**Fix.** The node that has the final point reports its few numbers (`Ending` in `protocol/messages.py`). The last frame is made from those, and frames beyond the stop are dropped.

**Test.** `test_after_an_early_stop_status_and_timeline_end_with_the_results_numbers` in `tests/service/test_queries.py`.

**Cost.** A new field in a node's report, of up to 300 numbers, from a run's last reading until that is saved.
