# A leader whose disk took no writes went on leading

**Found by** an independent test of long runs under faults, by a model. On a frozen disk, beside two sound coordinators, no submission was confirmed in 200 s.

**Cause.** The service's probe saw the hang, but told only clients. The handover went by the nodes' scans, which only read, and by their syncs, which were never reached.

**Fix.** The coordinator times its own writes, and the probe's, as a node does. A disk that hangs counts as having no room, so another coordinator beats it. The submission is now confirmed after 20 s.

**Cost.** A stall of 12 s on a sound disk changes the leader, and submissions under way are sent again.

**Test.** `test_a_leader_whose_disk_hangs_for_writes_lets_another_lead` in `tests/simulation/test_sick_disks.py`.

## With no other coordinator, a climb was called running for ever

**Found by** an independent test of this fix, by a model. The leader could not fetch the readings from which it chooses the next cap.

**Cause.** That counted as a pause only if its disk had failed, and not if it hung. So did a circuit that the leader could not fetch.

**Fix.** Both ask `Roster.takes_no_writes`.

**What failed on the way.** That mended the simulator's scene, but not the real one. There the store lay on the same disk, so a commit never returned, and controllers look for stalls only between commits.
Status now calls any idle run paused once a commit has waited for 12 s.

**Tests.** `test_a_climb_is_paused_while_its_only_leaders_disk_takes_no_readings` and the next.
