# A run did not adopt what an earlier release had saved

**Found** by a model, in a reading of this journal. Under a backup from before the upgrade, a run could only begin again, though later checkpoints lay on the disks.

**Cause.** Old names say neither the arithmetic nor, in 0.2, the layer.

**Fix.** File keepers tell the layer of a shard or a point. Once its owner has let the run change its arithmetic, it adopts the old work that follows its own.
The newer store may have changed the arithmetic in between, so the result calls that of this stretch `unrecorded`.

**What failed.** On a store of 7a6028b3 the backup's checkpoint was still there, and the run saved a new point before it had read the old work. It now waits for that, for up to a minute.

**Test.** `test_an_earlier_releases_work_is_adopted_once_the_arithmetic_may_change` in `tests/simulation/files/test_adoption.py`.

**Cost.** The run's lineage then differs from the newer store's, so it computes again what that one has saved since the upgrade.

**Still open,** at a cost in time: lists, whose old batches do not say which shots were set apart; jobs from 0.2 or before, whose folder [may be a namesake's](a-run-adopted-a-namesakes-result.md); and runs of which the backup has no checkpoint, whose owner is never asked.
