# The history called a list's members bond caps

**How it showed.** A list at cap 256 had "Submitted (bond cap -1)".

**Found by.** An independent test in a browser, by a model.

**Cause.** A member's number is its cap only in a ladder.

**Fix.** One function names a member, by the kind of its job.

**Test.** `test_the_history_of_a_list_names_members_and_no_caps` in `tests/service/test_run_page.py`.

**Cost.** None.
