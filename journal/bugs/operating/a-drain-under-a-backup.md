# Under a backup, a drain let the newer store's runs be wiped

**How it showed.** A backup of the store was put back. Two machines were drained and wiped, one at a time, each with no warning. When the newer store was put back, a finished run had no files.
Under a blank store, a machine whose folder "belongs to another store" was drained at once.

**Found by.** An independent test of the operator's tools.

**Cause.** A machine counted as drained once the ledger counted on no copy there. What the ledger does not know was neither moved nor counted.

**Fix.** The leader also looks at the folder (`protocol/cluster/draining.py`). The machine is not drained while the folder is foreign, or holds spared files, or runs that the store neither knows nor has deleted.
Nor is one that is out of reach, if the store has ever been found behind. `machine list` says why, and `drain --wait` ends with that as an error. Draining a coordinator's machine warns that its store stays there.

**Test.** `test_a_machine_with_runs_that_the_store_does_not_know_is_not_drained` in `tests/cli/test_operate.py`, and `tests/simulation/files/test_draining.py`.

**Cost.** `GET /machines` has a new field, `why_not_drained`. After a change of leader, a machine is called drained again only once it has listed its files.
Once a store has been put back, a drained machine that is switched off shows as `draining`.

**Three more cases.** An attack on the fix found two. Machines that were off were called drained though a mark of progress in reach named a job that the store had never had.
And a node that served a bare mount point was called drained by a store that knew it was behind, as a blank folder has no unknown file. The third was known: nothing in reach shows that the store is behind.

Such a mark now counts. Under a store that is behind, a folder that is blank or not the expected one counts as out of reach, and a drain no longer makes the ledger forget which one it expects.
For the third case, each saved file has two holders. So a disk that this leader has not seen may be wiped only if it has seen those of all other machines that it knows.
The tests are in `tests/simulation/files/test_draining.py`.

This costs refusals. After a change of leader, a machine that is off or has a new, blank disk shows as `draining` if a second one is unseen too, even one that has left for good.
An attack on the fix met this in plain use, and a drained guest that has left gets the same. It is open, and `test_a_machine_stays_drained_under_a_new_leader_though_another_has_left` is expected to fail. We kept the fix, as the old bug lost data.
We tried leaving out machines that are declared gone, and undid that: another attack then had the last holder of a newer run called drained (`test_the_last_holder_of_a_newer_run_stays_though_the_other_is_gone`).
Under a store that was once behind, so does one that has never had a file. The error says when the disk may be wiped all the same.

**Holders that the backup never knew.** A disk that was out of sight was still called drained if the other holder had joined after the backup and was out of sight too,
or if the mount point of either had been given files since, and so passed for a new disk. The data folders cannot show that, but the note `last-job` can.
A store now counts as a possible backup if [that note was lost](../backups/an-id-was-given-before-the-machines-were-up.md) or names a later job, and for good once it has skipped ids.
Under such a store, the leader must have seen the machine's own disk. A blank or unexpected folder counts only after `machine serve`, which is the operator's word that the disk is new.
Whatever the note says, a machine that is off is not drained if the store has never known it. The tests are the last four in `test_draining.py`, and one that had been expected to fail.

This costs more refusals, on fixed machines that have been upgraded or whose leader had lost that note. There a dead machine is never called drained: say `machine gone`, as the guide has always asked.
One that was drained and switched off shows as `draining` under the next leader. A blank or new disk needs `machine serve` first, and the error says so.
In any cluster, a drained guest that has left shows as `draining` under the next leader. Format: `ledger/cluster` has the field `has_skipped_ids`, which earlier releases ignore.

**Still open.** Such a disk is still called drained in two cases.

- The note is as old as the backup, so that nothing in reach differs from a cluster that never had a backup. Its test is expected to fail.
- The machine's own mount point has been given files, and is the folder that the store expects: the backup never knew the machine, or the folder has served for a day. It is then just what a new disk is.

No rule can tell the second from a new disk, except one that has the operator confirm every drain. For the first, we tried the new rule whatever the note says, by leaving out `may_be_a_backup` in `draining.py`.
That passed the test which is expected to fail. But it refuses in clusters that have never lost anything, and so failed three tests of plain use:

| Tried | Tests that it failed |
|---|---|
| No unseen disk | `test_a_machine_that_is_off_may_be_wiped_unless_the_store_is_behind` |
| And no blank or new folder without `machine serve` | That one, `test_a_machine_that_has_never_had_a_file_may_be_wiped` and `test_so_may_one_whose_disk_is_new_or_not_mounted` |

The leader sees the same in those tests as in the bad case, so no rule passes both. We kept the tests. **All that is left is to give them up,** and have every operator confirm each such disk.

**The ending.** We gave those tests up, and with them the guessing: `draining.py` is deleted. [A drain goes by the disk's own listing](../../saving/drained-disks.md), so it moves the newer store's runs too,
and the disk itself then says `DRAINED`. A disk that is out of sight is never called drained. A bare mount point can get that file, but its disk does not, and the guide says to wipe only a disk on which it is seen.
Both open cases are closed by that, and a change of leader no longer undoes a drain: a machine that is in sight stays `drained`, whatever other machines are off.
The tests are `test_the_disks_of_a_newer_run_do_not_say_drained_until_that_run_is_elsewhere` and `test_a_machine_stays_drained_under_a_new_leader_though_another_has_left`.
