# A tab's key outlasted signing out

**How it showed.** After "Sign out", the key still got 200 from `/me`.

**Found by.** An independent test in a browser, by a model.

**Cause.** The tab only forgot it. The coordinator kept nothing about sessions.

**Fix.** A key holds a session's id, and `DELETE /session` ends that. A list of ended keys would not do: one key has many spellings in base 64, and a key could be traded for a new one. Such a trade now gives the same key. The tab says so if the coordinator could not be told.

**Test.** `test_signing_out_ends_that_session_and_no_other` in `tests/service/test_run_page.py`.

**Cost.** About 100 bytes for each ended session. Beyond 100,000, all sessions end.
