# A closed terminal ended a run

**How it showed.** `bondchain run --out` went on in the background, and its terminal was closed. The next line of progress ended it, with no result. So did a log on a full disk, or a closed pipe. Without `--dir`, all its work was gone.

**Who found it.** An independent test of the clients, by a model. Commit 7a6028b3 has it too.

**Cause.** `Display` let the errors of stderr through, and Rich itself exits on a broken pipe.

**Fix.** The display writes through a stream that drops what cannot be written. Catching the errors around Rich's calls would leave its live display half started. The result is saved before anything else is printed, so a table or a warning that cannot be written may still give the command a code other than 0.

**Test.** The last two tests of `tests/frontend/test_display.py`. All 7 cases failed before.

**Cost.** None.
