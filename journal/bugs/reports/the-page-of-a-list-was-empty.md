# The page of a list had no values

**How it showed.** A finished list or sweep had an empty table, under "0 of 0 observables".

**Found by.** An independent test in a browser, by a model.

**Cause.** `/observables` read the result's own observables, and a list has none.

**Fix.** It also gives the table of members that `result` prints, and a note if that has no column for some observables. A child that builds a large list puts its members on a shelf, where they have no values, so for this table it keeps the few that are needed.

**Test.** `test_a_list_shows_the_values_of_its_members` in `tests/service/test_run_page.py`.

**Cost.** The child holds up to twelve values for each member.
