# A backup stranded the runs that were under way

**Seen** in [the second walk through the operator's guide](../../testing/operators-second-walk.md). A run keeps two checkpoints. So a few checkpoints after `store backup`, the leader has erased
those that the backup names. After a restore, such a run paused, even if it had long finished. That is the usual case, and the guide gave it as the exception.

- **The way on was unfit.** Status said to mount a disk, or to say `machine gone` of each holder. Those were five sound machines of six, and on a large cluster they are nearly all.
  Only an operator can say that, and it also gives up the missing files of every other run. A list said to bring back machines that were up.
- **The guide's way to undo a restore lost the same work.** Its step 1 said to make that backup "first". Made before the nodes had stopped, it named checkpoints that were replaced seconds later.
  A run that was 84% done could then only begin again.

**Fixed.** `resume RUN --recompute` gives up those of one job's checkpoints and readings that cannot be fetched, through the same `give_up` as a verdict of loss. So it can be taken back, and costs only time
if the files were merely on a late disk. That cost is why it is not the default: a leader cannot tell a replaced checkpoint from an unmounted one. The reason for the pause names the command, and the newer store as the better way.
The guide has the steps in the right order, and says how to keep the backup's checkpoints with hard links.

Tests: `tests/simulation/files/test_recomputing.py`, and `test_a_run_that_has_gone_on_since_the_backup_is_told_how_to_go_on` in `tests/cli/test_store.py`.

## What is still computed again
If the newer store is lost and nobody has made those links, the run begins at gate 0, though a later checkpoint of it lies on two disks as a leftover. Neither design below was built or measured.

| Design | It would keep | What it needs |
|---|---|---|
| Adopt a leftover: read its shards and points, and put them into `given_up`, from where they are taken back | All work | Neither a checkpoint's name nor its shards say which arithmetic made it. After `--new-arithmetic` under the newer store, the result would name the wrong one. The fingerprint must go into the name first |
| A backup pins the newest checkpoint of each run until the next backup | The work up to the backup | A commit for each backup, which a stopped cluster cannot make. One more state on the disks for each such run, and a weaker promise about dead files |
