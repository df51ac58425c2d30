# Shots were counted as members

**Fixed.** Found by a model, in a trial of research jobs.

**How it showed.** The status of 50,000 shots counted "1,563 members".

**Cause.** A member is a group of shots, and the ledger knew only the groups.

**Fix.** It keeps the number of shots and the size of a group. Status, the progress line and the dashboard count shots. For a list of dynamic circuits they say that they count groups.

**Test.** `test_the_status_of_shots_counts_them_and_not_their_groups`.

**Cost.** Jobs of earlier releases still count members.
