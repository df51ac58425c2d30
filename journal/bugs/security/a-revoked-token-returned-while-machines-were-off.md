# A revoked token returned while the machines were off

**Found by.** A reading of the project's own records: [the design](../../sharing/revocations-outside-the-store.md#the-window-after-a-start) had left it.

**How it showed.** A coordinator's whole host was put back from a copy, and started before the machines. A revoked operator's token worked, and made a new one that lasted.

**Cause.** The store and the coordinator's own file of revocations were both old, and it waited only 3 s for the machines that remembered.

**The fix of 0.3.** A coordinator that starts is in doubt until it has seen the revocations of more than half of the machines, its own included (`runtime/revocations.py`).
Meanwhile no token may change tokens or machines, or prune. If its notes are plainly a copy, no token works at all: a copy of a file has another inode or time of change (`runtime/copy_stamp.py`).
The operator's key always works, and machines that are declared gone are not counted.

| Option | Verdict |
|---|---|
| Refuse all tokens after every start, until most machines are heard | A cluster whose machines are off would withhold every status and result, with nothing put back |
| Revoke the tokens that a revoked one has made | It misses `machine serve`, and takes the tokens that a former operator gave out in good faith |
| Only the stamp | A snapshot of a disk keeps inodes and times. So the stamp may add doubt, but never lifts it |

**Test.** `tests/service/test_old_store_and_revocations.py`, with a copy and with a snapshot.

**Cost.** While half of the machines have not been heard since a coordinator's start, operators need the key to change access there. `chmod -R` or `chown -R` of the notes passes for a copy.
Two small files for each coordinator.

**The fix of 0.4.** After a snapshot, a revoked token could still read and change runs until a machine that remembers was back. So the first option was taken after all, but for the progress of one's own runs, and the stamp is gone: [tokens wait for known disks](../../saving/formatted-disks.md).
The test is `test_after_a_snapshot_a_sound_token_gets_its_runs_progress_and_a_revoked_one_no_more`, which tries every call of the API.

**What is left.** If most machines were off at a revocation and only those return, nobody remembers it.
Releases 0.1 and 0.2 read no file of revocations, so no code of ours runs after a switch back to them. The guide says to revoke again.
