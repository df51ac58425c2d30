# A leader that reached no node stayed for five minutes

**How it showed.** Two coordinators had each stepped aside for a passing fault of their disks. The third was then cut off from the workers, and went
on leading.

**Found by.** The audit of b0c0a14.

**Cause.** For 300 s after stepping aside, and for 30 s after a disk error, a coordinator claimed to reach no node.

**Fix.** Both times are 15 s. A follower cannot tell whether a hung disk is well again: only leading shows that.

A leader that was starved of CPU also took 30 s to step aside for a frozen file keeper. Probably each of its ticks counted as a leap of its clock,
which shortens no wait. It now steps aside after four grace periods, leaps included.

**Tests.** `tests/protocol/leader/test_handover.py`, and `test_coordinators_whose_disks_are_well_again_can_take_over`.

**Cost.** A coordinator whose disk stays hung, and that reaches more nodes or has far more room than the leader, now takes the lead for two grace
periods after every 15 s. That costs no rollback, but submissions wait meanwhile.
In eight simulated trials that did not happen: the machine's nodes went on reporting the hung disk as an error, so it challenged nobody.
