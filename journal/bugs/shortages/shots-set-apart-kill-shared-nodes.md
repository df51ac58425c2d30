# Each shot that is set apart may kill a node that others use

**How it shows.** The kernel kills the nodes of a job of shots, and [its shots become runs](../members/a-heavy-shot-cannot-be-spread.md). Each heavy one then has a node killed once more,
before it is quarantined itself. Another run on those nodes restarted three times for one job, where two are promised for a harmful run. It loses only time.

**Found by.** Not recorded.

**Cause.** Quarantine is by run, and the new runs begin with a clean record.

**What was considered.** Letting them begin in quarantine. But each quarantined run takes a whole node, and only one is kept for all the others. A job has up to 1,024 such shots, most of them light,
so large runs would be pressed onto one node, or suspended. A fix must quarantine a job's runs together, as one party in `protocol/placement/scheduler.py`.

**Test.** "between them" in `tests/simulation/memory/test_heavy_shots.py`, which was expected to fail.

**The ending.** With [the table](../../surviving/escalation.md), the runs of a job that has done harm are one party, which shares no node with other jobs (`protocol/placement/parties.py`). The test passes as it was written.
At first it ran out of time, since each shot ran its gates one at a time after its kill, which took 17 s. The kernel's first kill no longer calls for that.
