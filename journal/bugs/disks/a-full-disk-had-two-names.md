# A submission that met a full disk was refused in either of two wordings

**How it showed.** `test_on_a_full_disk_results_can_be_fetched_and_deleted_even_after_a_restart` failed now and then. It waits to be told that the "disk or quota is full".

**Cause.** A restart frees a few pages, so one more job gets in. With about 30 KiB or more left after that, the store refused the next. With less, the upload did, and said "too little space is left". That was so in 7 of 14 tries.
Both refusals were true, and nothing was lost.

**Fix.** The upload names the cause in the store's words. The test is unchanged, and passed 14 times of 14.

**Left.** The client repeats either refusal for 30 s. It then says that the run "may yet start", although nothing was queued.
