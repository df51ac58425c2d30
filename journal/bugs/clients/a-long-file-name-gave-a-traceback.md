# A file name that was too long gave a traceback

**How it showed.** `bondchain run` or `submit` of a name with 300 characters ended in a traceback. Nothing was run.

**Found by.** An independent test of the fixes.

**Cause.** Python raises an error even when it is only asked whether such a path is a file.

**Fix.** Every command reports that error as bad input.

**Test.** `test_a_file_name_that_is_too_long_is_refused` in `tests/launch/test_one_host.py`.

**Cost.** None.
