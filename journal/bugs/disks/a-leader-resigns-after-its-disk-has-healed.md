# A leader resigned although its disk had healed

**Found by** the audit, with seed 5305002. Every disk had been full. 26 s later the leader said that its disk was out of order, and another coordinator led 0.2 s after that. Nothing was lost, but P78 was broken.

**Cause.** A disk counts as failed for 30 s after its last error, and a leader resigned once another machine's had counted as working for two grace periods. So a single error was enough, however long ago.

**Fix.** After 3 s without an error, the leader writes and syncs a file of 64 KiB. It stays if that probe has passed and no error has come since. A probe that fails or hangs leaves the old rule in force.
The file first lay among the marks, which may use the room that is kept for etcd, and so would have passed on a disk that refuses everything else.

**Cost.** A small write every 3 s at most, while a leader's disk counts as failed.

**Tests.** `test_a_leader_stays_once_all_disks_have_healed_although_its_own_was_the_last_to_fail` in `tests/simulation/test_leading.py`, and `test_after_one_error_a_probe_decides_whether_the_leader_stays` in `tests/simulation/test_sick_disks.py`.
