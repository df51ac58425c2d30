# A deleted sweep never got its points' programs back

**Found by.** An independent test of the core, by a model.

**How it showed.** A restore brought back a deleted sweep with a point that had outgrown a node. Its repeat was confirmed, and it then paused for good, asking for machines that were all up. Neither another repeat nor `resume --recompute` helped (P38, P51).

**Cause.** Such a point's program is an input, but no upload has it: the leader compiles it. A repeat mended only the upload's files, and `--recompute` gave up no input. The leader compiles a program again only once it is given up.

**Fix.** A point's program counts as work that can be done again, if it is in no place and a holder answers without it. `--recompute` then gives it up. So does a repeat of a job from a backup, whether that is finished or under way.
The simpler rule would give it up whenever it is out of reach, like a checkpoint. But a later release may compile it differently, which fails the job, so it is kept while its holders are merely off.

**Test.** `test_a_sweep_that_was_deleted_since_the_backup_gets_its_programs_back` in `tests/simulation/memory/test_heavy_points.py`, whose four cases failed before. The finder's script passes on real processes.

**Cost.** The point is compiled once more. If all holders of its program are off during the repeat, it takes another repeat once one of them is back.
