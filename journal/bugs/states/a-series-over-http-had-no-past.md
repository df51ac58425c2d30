# A series that was sent without `past` was not checked

**This is fixed.**

**How it showed.** `POST /runs` continued a run of 6 layers that was read every 4. The layers were 0, 4, 6 and 10.

**Found by.** The model that added `past`.

**Cause.** The server knew the earlier spacing, bits and seeds only from the client.

**Fix.** For a kept state, it works them out from that run's last point and its own past. Uploaded shards and old result files do not record the spacing, which stays a known issue.

**Test.** `test_the_server_works_out_a_past_that_is_not_sent`.

**Cost.** None.
