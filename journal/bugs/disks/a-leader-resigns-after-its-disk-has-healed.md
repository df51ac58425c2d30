# A leader resigned although its disk had healed

**Open.** In the audit with seed 5305002, every disk had been full. 26 s later the leader said that its disk was out of order, and another coordinator led 0.2 s after that. Nothing was lost, but P78 was broken.

A disk counts as failed for 30 s after its last error, and a leader resigns once another machine's has counted as working for two grace periods.
So it resigns if another disk's last error came earlier than its own. No fix has been tried.

**Test.** `test_a_leader_stays_once_all_disks_have_healed_although_its_own_was_the_last_to_fail` in `tests/simulation/test_leading.py` repeats it, and is expected to fail.
