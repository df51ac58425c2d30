# Leaders resigned for ever if reads hung on all coordinators

**This is fixed.**

**How it showed.** One old file hung on all three. Each leader resigned after twice the grace period.

**Found by.** An independent test of the fix to hung reads, by a model.

**Cause.** Any sound disk, a worker's too, counted as a reason to let another lead.

**Fix.** A leader whose disk still takes writes resigns only if another coordinator has posted a sound one.

**Test.** `test_a_leader_stays_if_the_reads_of_all_coordinators_hang`.

**Cost.** Each coordinator may lead once before its own hang shows.
