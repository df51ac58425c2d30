# Short Pauli strings piled up behind a cut

**How it showed.** 3,000 strings of 14 letters on a state of 60 MB exhausted two nodes of 1 GiB.

**Found by.** The outside review of b0c0a14.

**Cause.** All short walks began at once, and one node sent them faster than the next could finish them. Long walks could carry 1 GiB on any
node.

**Fix.** Short walks take turns too, in a line for each 32 sites (`readout/reading.py`). A line may carry a sixteenth of the smallest node's
memory, which the plan names.

**Test.** "short strings" in `tests/simulation/memory/test_full_nodes.py`.

**Cost.** Short walks begin before the widest bond is known, and so go by the cap. With a cap far above the bonds, fewer run at once than
could. No bit changes.
