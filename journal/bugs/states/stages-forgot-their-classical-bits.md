# Stages forgot their classical bits

**Found by.** An independent test of the clients and connectors, by a model.

**How it showed.** A stage tested a bit that the stage before had measured as 1, and saw 0.

**The cause.** Bits begin at 0 in each circuit.

**The fix.** The compiler notes the bits that a circuit may read first, and a result passes on those that any stage may have left at 1. A trajectory without shots reports no bits, so all of its bits count. If they meet, the job is refused. That is cautious: a write under a condition does not count, nor does a stage between that clears the bit. Carrying values over was not tried, as nothing says that two circuits mean the same by a bit.

**The test.** `tests/results/test_past.py`.
