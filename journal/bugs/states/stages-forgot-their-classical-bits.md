# Stages forgot their classical bits

**Found by.** An independent test of the clients and connectors, by a model.

**How it showed.** A stage tested a bit that the stage before had measured as 1, and saw 0.

**The cause.** Bits begin at 0 in each circuit.

**The fix.** The compiler notes the bits that a circuit may read first, and a result passes on those that any stage may have left at 1. A result without shots has them in `set_bits`. If they meet, the job is refused. That is cautious: a write under a condition counts only in its branch, unless every branch has it or [a later condition implies it](a-write-counted-only-in-its-own-branch.md), and a stage between that clears the bit does not count. Carrying values over was not tried, as nothing says that two circuits mean the same by a bit.

**The test.** `tests/results/test_past.py`.

**What failed on the way.** The first version counted no write under a condition, all bits of a trajectory without shots, and none that a circuit without draws or shots had assigned. An independent test by a model showed sound stages refused, and an assigned 1 read as 0. Bits still go by number, so a register that has moved is missed.
