# On Python 3.15, every SQLite store was called damaged

**This is fixed.**

**How it showed.** `run --dir` in a new folder advised restoring a backup.

**Found by.** An independent test of inputs and dependencies, by a model.

**Cause.** `sqlite3.connect` got its timeout by position, which 3.15 forbids, and a `TypeError` counts as damage.

**Fix.** It is passed by name.

**Test.** `test_it_opens_where_connect_takes_only_keywords_as_in_python_3_15`. CI does not run Python 3.15 itself.

**Cost.** None.
