# A restored sweep did not adopt its heavy points

**Found** by a model, in an independent test of [the fix for heavy points](../members/a-heavy-point-failed-its-sweep.md).

**How it showed.** A sweep had four points that no one node held. After a restore it computed some of them again, though they had been finished since the backup (P73).

**Cause.** Runs are numbered in the order in which they are set apart. A restored list [matches its numbers to the strays](a-shot-set-apart-stopped-adoption.md) by their lineages. But a point's lineage has its compiled program, which does not exist until later, so no point ever matched.

**Fix.** A point gets its number when it gets its program: `with_compiled` in `protocol/leader/adopted_shots.py`. It trades places with a point that still awaits its own, and so has no run. Without strays nothing moves.

| Other option | Why not |
|---|---|
| Leave the program out of a point's lineage | Another coordinator may compile it differently |
| Try each stray program with each point | A million digests in one tick, for 1,024 points |

**Test.** `test_a_restored_sweep_adopts_points_that_had_become_runs_in_another_order` in `tests/simulation/memory/test_heavy_points.py`.

**Cost.** One look-up for each waiting point, whenever one is compiled. As with shots, a point that no saved batch has reached yet may get another number, and is then computed again.
