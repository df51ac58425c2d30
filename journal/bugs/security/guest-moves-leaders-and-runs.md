# A guest could keep the leadership moving, and suspend the runs of others

**Found by.** An attack on the earlier fixes.

**Leadership.** A guest that answered only the followers made each leader reach one node fewer than they did, so every leader handed over.
Now a coordinator that has handed over for the sake of guests alone counts no guests for an hour, unless it leads (`protocol/leader/handover.py`).
A guest can still unseat each coordinator once in that time.

**Runs.** A guest that claimed a huge share of a core made busy machines look starved. The only quick node then had other arithmetic, and running runs
were left with no nodes. Slow nodes now serve whenever no quick one rounds like them (`Roster.workers`).

**Tests.** `tests/protocol/leader/test_guests.py`.

**Cost.** If every coordinator in turn is really cut off from guests alone within an hour, the last one stays, and works without them.
Coordinators post one more number, which has a default.
