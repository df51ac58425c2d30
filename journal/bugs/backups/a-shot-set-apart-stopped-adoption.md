# A shot that was set apart after a backup stopped adoption

**Found** by a model, in a reading of the code. In the simulator, a restored list adopted none of its later batches.

**Cause.** The lineage was a digest of the shots that had been set apart too, and a backup cannot guess those.

**Fix.** A batch's lineage says only whether it may leave out shots. If so a file keeper reads which, and the list sets those apart, one commit before it adopts. Their runs are numbered to match the strays on the disks, and so adopt their work too: `protocol/leader/adopted_shots.py`.

**Test.** `test_a_list_adopts_its_work_though_shots_were_set_apart_after_the_backup` in `tests/simulation/files/test_work_to_adopt.py`.

**Cost.** Such batches are read once more. A shot that no saved batch has reached yet may get another number, and is then computed again. No release has written lineages, so no stored name changes its meaning.
