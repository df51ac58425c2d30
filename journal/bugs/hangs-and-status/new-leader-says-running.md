# A new leader called a run `running` on a dead machine

**How it showed.** In the audit's seed 3519 a machine was killed, and 5 s later another coordinator began to lead. It called a sweep `running` on that machine
5.8 and 6.7 s after the kill, where 3.5 s are promised.

**Found by.** The audit, seed 3519.

**Cause.** For the first 2.5 s of a term, status overlooked the silent nodes of a run that had no controller yet. A controller also overlooks, for as long, a node that
this coordinator has never heard from.

**Fix.** Status calls a run `paused`, with "no answer from", whenever one of its nodes is not responsive and no better reason is known. What the leader does is unchanged.

**Test.** `test_a_new_leader_calls_no_run_running_on_a_node_that_does_not_answer`. The audit's seed was not run again.

**Cost.** A coordinator that leads as soon as it has started may call a healthy run `paused` until the first reports of its nodes come. The history has no such pause.

## On a full disk

In the audit's seed 4400 every disk was full for 40 s, and the lead changed hands. Two runs then stood still for 22 s, until there was room, and were called `running`, where 15 s are promised.
A leader manages a run only once the circuit is on its own disk, and status knew of no reason to wait for that but that no machine has the file. Nothing was lost.

Such a run is now `paused`, and the reason names that disk. What the leader does is unchanged, so this costs nothing. The test is `test_a_run_is_paused_while_a_new_leader_has_no_room_for_its_circuit`.
