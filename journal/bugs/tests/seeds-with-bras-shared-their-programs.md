# Seeds with bras shared programs that were written under other limits

**How it showed.** The leader raised `ValueError('fp and xp are not of the same length.')` in seed 101000000000000930008, and in others with bras. Replayed alone, that seed passed.

**Found by.** [The seeds of release 0.3](../../testing/seeds-of-release-0.3.md), in which each process took seeds of all families in turn.

**Cause.** A process keeps the workloads that it has drawn. The small limits change the sizes of a program's tables, but workloads with a bra were told apart only by the limits of stretches.
So a seed could get a program that was written with other constants than it was read with. Those constants never change outside the simulator. `test_bras.py` has seeds of both kinds, so it was open to this too.

**Fix.** The key of such a workload has all limits that decide bits.

**Test.** `test_seeds_with_and_without_small_limits_share_no_program` in `tests/simulation/test_bras.py`.
