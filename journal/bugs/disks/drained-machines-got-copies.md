# Drained machines got copies

**How it showed.** With the other machines silent for a moment, a submission was confirmed on two drained ones. Wiping them, as the guide allows, lost it.

**Found by.** The outside review of b0c0a14.

**Cause.** Being drained only spoke against a machine as a place for a copy.

**Fix.** `Roster.storage_machines` leaves out every machine that is declared.

**Tests.** `tests/simulation/files/test_absent_disks.py`, "on a drained machine".

**Cost.** Availability: with fewer than two other machines, nothing is saved until the drain is ended.
