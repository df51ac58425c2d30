# A list from a large state stopped all runs

**Fixed.** Found by an independent test of limits and guards, by a model. Two branches from 0.3 GB stopped both nodes of 600 MiB, and another user's run restarted up to 13 times.

**Cause.** Each node kept the whole state in memory, and its worker several copies. None was claimed, and they outlasted the attempt.

**Fix.** A node keeps nothing. It sends a worker one shard at a time from the disk, and only in a turn whose memory covers the state twice. If no turn can have that, the member becomes an ordinary run, as any heavy one does.
The first version asked that of a member that was already set apart too, and so failed the job.

**Test.** `test_members_whose_state_fits_only_once_become_runs_and_keep_to_the_limit` in `tests/launch/test_large_start_states.py`.

**Cost.** The state is read once to check it, and again for each new worker. Each member that is set apart costs its list a restart.
