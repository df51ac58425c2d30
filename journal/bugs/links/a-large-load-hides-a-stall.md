# A large run that cannot fetch its checkpoint is called `running`

Nothing was lost, and no result was wrong.

**How it shows.** With the workers cut off from each other, a large run restarted and could not fetch its checkpoint. Status said `running`, in the phase `loading`, for 20 to 36 s. The promise is 15 s at most.

**Found by.** The fault campaign, profile `large`, seed 0, in one of its two runs at 924e0724. An independent test then showed it by itself, also on an earlier commit.

**Cause.** A load is allowed a second for every 5 MB on a node before it counts as idle (`_check_idleness` in `protocol/run/health.py`). The leader does not hear that a node's fetches are failing.

**Test.** The second case of `test_a_run_whose_files_cannot_be_fetched_is_soon_called_paused` in `tests/simulation/test_stalls.py` failed before the fix.

**Fix.** To tell of a stall whatever the size would call every healthy load of a large state `paused`. So a file keeper reports the runs whose last fetch has failed, and those are called paused after half the grace period.
The attempt is given as long as before.
