# A submission that met a full disk was refused in either of two wordings

**How it showed.** `test_on_a_full_disk_results_can_be_fetched_and_deleted_even_after_a_restart` failed now and then. It waits to be told that the "disk or quota is full".

**Cause.** A restart frees a few pages, so one more job gets in. With about 30 KiB or more left after that, the store refused the next. With less, the upload did, and said "too little space is left". That was so in 7 of 14 tries.
Both refusals were true, and nothing was lost.

**Fix.** The upload names the cause in the store's words. The test is unchanged, and passed 14 times of 14.

**The client** repeated either refusal for 30 s. It then said that the run "may yet start", although nothing was queued, and it said the same of a cluster that it had never reached.
It now counts the tries that may have taken effect, and says that only if there is one. A 507 does not count, so the leader answers 503 if its disk hangs after it has handed the job on.
To give up at the first 507 would be wrong: a leader with a full disk lets another lead, and a deletion frees its room a moment later. So a client with several URLs warns at once and keeps its patience, and one with a single URL waits 3 s.
The tests are in `tests/test_client.py`.
