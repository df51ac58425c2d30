# The observer took a machine with other arithmetic for a witness

The system was right, and the check was wrong.

**How it showed.** A run that crashes whichever node reads its site 4 was set aside after five attempts, all on m2, while m0 and m1 were at work. The observer allows that only if no second machine could have given proof.

**Found by.** The fault simulator, seed 11000000000000900129, the only failure among 20,000 at ae845f9c.

**The first guess** was a hole in [the table](../../surviving/escalation.md), since the run was never sent elsewhere.

**Cause.** m2 had joined with other arithmetic, which the seed's story does not print. m1 was being drained when the run began, so each kind had six threads, and the run was bound to that of m2.
No other machine may then compute for it (P15), so m2 was its only sound machine, and the table sets such a run aside. The observer counted every machine that serves, whatever its arithmetic.

**Why the system stays as it is.** Trying the run on m0 would mix two arithmetics. Failing it would rest on one machine's word, and trying it for ever would break P49.
Breaking the tie the other way would only make this seed pass: a machine with most of the threads leads to the same story.

**Fix.** The observer counts only the machines that have the run's arithmetic. It takes theirs from the simulated machines, and not from the leader.

**Tests.** The last three in `tests/simulation/files/test_arithmetics.py`. With one such machine the run is set aside, to which the old observer objected. With two it is failed.
And the observer still objects if a planted bug sets it aside although there are two.
