# Status told the operator to give up a machine that was only avoided

**Found by** a model, in an independent test of [a fix for short cuts](a-run-stayed-queued-after-a-short-cut.md). Commit 7a6028b3 has it too.

**How it showed.** The link between the only two workers stayed broken under a run that needed the memory of both. Its status said "If m0 will not return, say `bondchain machine gone NAME`", though m0 answered all along (P33).

**Cause.** A machine is avoided for a while after an attempt is given up for its link. The reason took every machine that got no work for one that was away.

**Fix.** `why_waiting` in `protocol/run/quarantine.py` leaves out those that are only avoided.

**Test.** `test_nobody_is_told_to_give_up_a_machine_that_is_only_avoided_for_a_broken_link` in `tests/simulation/memory/test_full_nodes.py`.

**Cost.** None, as only words change. The run still waits until the machine is no longer avoided, since nothing tries the link meanwhile. After a cut of 200 s that took over 150 s more.
