# An idle leader went on leading with a failing disk

**Found by** an independent test of the core, by a model. 7a6028b3 has it too.

**Seen.** Every sync failed on the leader of an idle cluster, or its data folder was read-only. `submit` got 507 for 30 s and gave up, although both other coordinators were sound.

**Cause.** Only a node's report marked a disk as failed, and an idle node writes nothing. The submission met the error, and told only its sender.

**Fix.** A submission that cannot be written makes the leader probe its disk. A probe that fails now counts as a node's error does, so the disk is named and the leader hands over.
Counting the submission's own error would have been shorter. But an upload that is too large gets such an error too, so any user could have unseated the leader. Probing all the time would keep idle disks awake.
On real processes the submission is now confirmed after 9 s.

**Test.** `test_an_idle_leader_whose_disk_refuses_submissions_lets_another_lead` in `tests/simulation/test_sick_disks.py`. The test after it shows that a sound disk is not blamed.
The simulated researcher now tells the coordinator of a failed upload, as the service does.

**Cost.** One small synced write after a submission that could not be written. A disk is left out for 30 s after a failed probe too. The hand-over still takes two grace periods from the first error.
