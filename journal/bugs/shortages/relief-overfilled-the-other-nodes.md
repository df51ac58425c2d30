# Relieving one node overfilled the others, and failed a run that fits

**How it showed.** Other programs held most of one machine's memory for some minutes. The run was failed because a node on *another* machine had run out. Four brief shortages on one node did the same.

**Found by.** Not recorded.

**Cause.** After each shortage in an even layout, that node's sites count 15% more, so that it is given fewer. These factors piled up without end, and were mixed into the sizes.
So a layout that gave one node next to nothing still passed for even, and the shortage that it caused elsewhere for proof.

**Fix.** `Shortages` in `protocol/placement/memory.py` keeps the true sizes apart. It goes back to them after three tries, and as soon as a shortage is no longer due to other programs, whose shortages count for nothing then.

**Tests.** "overfill the others" in `tests/simulation/memory/test_passing_shortages.py`. The test after them shows that a run still moves away from memory that others hold.

**Cost.** None.
