# An old release gave a tagged job's number again

**Found** by a model, in an independent test of the operator's tools. A backup from before 0.2 was restored after today's release had run r2. The old release gave its next job the id r2.

**Cause.** The restore made placeholders only for ids without a tag, as only their folders could be erased or reused. But a short id has no tag.

**Fix.** Every number that the host knows of gets a placeholder, including those of deleted jobs.

**Test.** `test_nor_would_it_give_the_number_of_a_job_with_a_tag_again` in `tests/launch/test_backups.py`.

**Cost.** The old release lists more cancelled runs. There are still at most 10,000, and numbers beyond those are not held back from it.
