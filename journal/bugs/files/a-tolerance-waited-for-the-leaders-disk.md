# A tolerance waited for the leader's disk, and was called `running`

**How it showed.** In the audit's seed 4402 the leader's disk rotted for 12 s. Three runs with a tolerance then stood still between two caps for 19 s or more, and were called `running`, where 15 s are promised.

**Found by.** The audit, seed 4402.

**Cause.** The leader chooses the next cap from copies of the readings on its own disk. It gave up at the first damaged copy, so each cost a try of its own, of 1.6 s, until the file keeper's check found the rest after 30 s.
A full disk there made the run wait too, for as long as it was full, and status knew of no reason but readings that no machine has.

**Fix.** One try opens all the copies, and so finds all that are damaged: the first test's wait falls from 30 s to 1 s. With a full or failing disk the run is `paused`, and says so. Neither costs anything.
Not tried: a disk that damages new copies for over 15 s on end.

At first the run was also called `paused` for a moment after each cap, and its history said so, for 30 s after the disk had room again. Now it is paused only once no file has arrived for a second,
which delays a true pause by that second (`test_a_ladder_is_not_called_paused_for_a_disk_that_has_room_again`).

**Tests,** in `tests/simulation/test_ladders.py`: `test_many_damaged_readings_on_the_leaders_disk_hold_a_ladder_up_only_briefly` and `test_a_ladder_is_paused_while_the_leader_has_no_room_for_its_readings`.
