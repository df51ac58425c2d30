# The balancer overfilled one node, and the run was failed at its last reading

**How it showed.** A state of 0.33 GB with a hot spot failed on eight nodes of 1 GiB, after all its gates. With `--no-balance` it ended.

**Found by.** The outside review of b0c0a14.

**Cause.** Sites could take 0.4 of a node's memory, but a reading needs up to four times its sites. Shortly before the reading, no shortage
moved the cuts. The retry got the same cuts.

**Fix.** Placement plans with the run's footprint (`protocol/placement/memory.py`), and a shortage moves the cuts at any time before the
last reading. A run that runs out all the same is spread evenly in bytes, by the sizes that it had then, and takes one reading at a time. It
is failed only if that runs out too. A task counts as too large by itself only if it is, and not whenever it is larger than what the node
holds.

**Test.** The first three in `tests/simulation/memory/test_full_nodes.py`.

**Cost.** Where memory is tight, fewer nodes gather at a hot spot: sites may take 0.13 to 0.2 of a node. A spread run is not balanced by
work until it is released.

**Also.** A load that did not fit passed for a single task, so more nodes were never tried (`tests/protocol/run/test_quarantine.py`).

**On real processes,** once: four nodes with 700 MiB of address space each, and 96 qubits at bond 192 (92 MiB) with a moving hot spot, a series,
entropies, 500 samples and 200 strings. Through a kill and a drain it ended with the reference's bits. The nodes peaked at 314, 308, 203 and
222 MiB. It ran out once, as the bonds grew faster than the cuts moved, and was spread.

**What failed first.** A layout that was even at the moment of the shortage was taken for proof, but a move takes memory too. Now no cut may have
moved in that attempt. And a reference to a failed attempt's gates kept all its sites in memory, so that the next found none. They are now dropped at once.

**One even layout was too little proof.** A reading's results gather on one node, which then holds more than its sites suggest, and how much depends on timing. That showed in "even in sites"
once attempts [did stand still](runs-were-tried-until-cancelled.md). The node that ran out is now given less, twice, before the run is failed. It costs a run that fits nowhere two more attempts.

**On real processes again,** with the same limits: 104 qubits at bond 192, a hot spot that moves four times, a series, entropies, 500 samples and 2,053 strings. Through a kill and a drain it ended
with the reference's bits, and never ran out. The nodes peaked at 394, 209, 221 and 172 MiB.
