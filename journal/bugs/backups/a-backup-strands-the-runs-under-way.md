# A backup stranded the runs that were under way

**Seen** in [the second walk through the operator's guide](../../testing/operators-second-walk.md), by a model. A run keeps two checkpoints. So a few checkpoints after `store backup`, the leader has erased
those that the backup names. After a restore, such a run paused, even if it had long finished. One that had saved gate 150,307 on two disks could only begin again at gate 0.

**Cause.** The later work stayed on the disks as leftovers, and nothing took it up.

**The first fix** was `resume RUN --recompute`, which gives up the missing files without an operator's `machine gone`. It ended the pause, and lost the work all the same. It is not the default,
as a leader cannot tell a replaced checkpoint from one on a disk that is not mounted.

**Fixed.** The run [adopts](../../saving/adopting-leftovers.md) its later checkpoint, readings, batches and result. `--recompute` remains for work whose names have no lineage, or another one.

**On the way.** A climb that keeps its state still waited: its first rung had adopted its last reading, but owed a state that the newer store had dropped. Such a rung now owes none once a later one gives the result.

**Tests:** `tests/simulation/files/test_adoption.py`, and `test_a_run_that_has_gone_on_since_the_backup_keeps_its_work` in `tests/cli/test_store.py`.

**Cost:** 13 to about 30 more bytes in each name.
