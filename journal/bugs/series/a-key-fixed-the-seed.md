# Runs with the same key had the same shots

**This is fixed.**

**How it showed.** On a shared cluster, `submit --key batch-1 --shots 100` with no seed gave the same 100 samples after its run had been deleted, and again for another user.
Whoever pooled those took copies of one sample for independent ones.

**Found by.** A tester of the clients and connectors.

**Cause.** The seed was a hash of the key, so that a repeated submission would be the same job. But a key is unique only among one user's present runs.

**Fix.** The leader draws a random text for each new job, and keeps it as `Spec.seeds_from`. The seeds follow from that, also when the key is sent again. The client no longer chooses any from the key.
If two different uploads race for a new key, the loser is answered 429, and its next try finds the winner's text. A job of an earlier version has none, and keeps the seeds of its key.

**Test.** `test_a_key_keeps_its_seed_only_as_long_as_its_run` and the test after it, in `tests/service/test_submitting.py`.

**Cost.** One more field in a job's record. A script that counted on a key to repeat its shots must give a seed.
