# A tolerance waited for the leader's disk, and was called `running`

**How it showed.** In the audit's seed 4402 the leader's disk rotted for 12 s. Three runs with a tolerance then stood still between two caps for 19 s or more, and were called `running`, where 15 s are promised.

**Cause.** The leader chooses the next cap from copies of the readings on its own disk. It gave up at the first damaged copy, so each cost a try of its own, of 1.6 s, until the file keeper's check found the rest after 30 s.
A full disk there made the run wait too, for as long as it was full, and status knew of no reason but readings that no machine has.

**This is open.** Two tests in `tests/simulation/test_ladders.py` are expected to fail: `test_many_damaged_readings_on_the_leaders_disk_hold_a_ladder_up_only_briefly` and `test_a_ladder_is_paused_while_the_leader_has_no_room_for_its_readings`.
