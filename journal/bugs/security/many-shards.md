# A start state of thousands of shards stalled everybody's submissions

**How it showed.** With 19,000 shards the run was never confirmed, and a colleague's Bell pair waited for over a minute.

**Found by.** The outside review of b0c0a14.

**Cause.** The leader goes through each input at every tick, and each is copied by itself.

**Fix.** Of more than 128 shards, the confined child joins the small ones into files of 1,024 sites or 64 MiB. A run that an earlier
release took in with thousands is looked at only every few seconds.

**Test.** `tests/service/test_submitting.py`.

**Cost.** A run that an earlier release took in with over 128 shards cannot be submitted again under its key: its inputs now differ.
