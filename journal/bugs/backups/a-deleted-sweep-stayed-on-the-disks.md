# A deleted sweep stayed on the disks

**Found** by an independent test of the core, by a model. A sweep went on through a change of leader, and was cancelled and deleted. All its files became strays.

**Cause.** Cancelling left a batch written and unsaved. Its name has the tag of the term that began the attempt, so it passed for another store's result.

**Fix.** Once the attempt's nodes have brought a batch to a later term, `Run.dealt` notes how far that term has dealt. The tombstone covers those batches if the same term cancelled the job. Without that condition a plain copy would cover the batches that the newer store went on to save.

**Test.** The last in `tests/simulation/files/test_work_to_adopt.py`.

**Cost.** A few bytes for each run. If the cancelling leader has saved no batch of the attempt, it needs [the machines' notes](a-power-cut-kept-a-deleted-sweep.md) to tell itself from a copy.
