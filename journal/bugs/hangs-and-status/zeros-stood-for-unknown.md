# Status and timeline gave zeros for what they did not know

**How it showed.** After a restart the map had a band of "Bond 1, 0 gates, error 0". A run that was cancelled at 58% had 0 gates.

**Found by.** An independent test in a browser, by a model.

**Cause.** A new attempt's `Progress` begins with zeros, which were shown before the nodes had reported. A run without nodes took its gates from its checkpoint, which cancelling drops.

**Fix.** No frame is made until every site has been reported, and meanwhile status has the last frame's numbers. With no frame, `largest_bond` is 0, which the command and the page show as unknown. A null would be plainer, but earlier clients could not decode it. Cancelling stores the gates done and a last frame.

**Test.** `test_neither_a_restart_nor_cancelling_brings_zeros` in `tests/service/test_run_page.py`.

**Cost.** A run's entry has the new field `gates_when_ended`. Cancelling writes one timeline, of up to about 100 KB.
