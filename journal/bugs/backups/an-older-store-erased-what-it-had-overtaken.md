# An older store erased what it had overtaken

**Found** by a model that went through this journal for costs that were really losses, and showed it on real processes. A backup was restored by mistake, on disks that were 92% full. Its run overtook the newer store's,
and the leader erased all of that store's shards. With the restore undone, the run was stranded. A day after the job had ended, its readings and its kept state would have gone too. P73 had been narrowed to allow this.

**Cause.** "We have got as far ourselves" was reason enough to erase, though the other store could not use our files. It also went by the ledger alone, and a backup names checkpoints that are long gone.

**Fixed.** A leader erases a checkpoint only while the disks have later work that the other store would [adopt](../../saving/adopting-leftovers.md). It never erases another term's readings, batches or final state unasked.

**Tests:** `test_a_restore_and_its_undoing_cost_no_work_though_full_disks_have_lost_what_was_overtaken` and its neighbours in `tests/simulation/files/test_adoption.py`. The seeds with swapped stores no longer excuse such erasures.

**Cost.** These leftovers now stay until their job is deleted or pruned: those of a cancelled run, checkpoints of batches, a torn final state, checkpoints of the lower rungs of a job that keeps its state, and those without a lineage.
