# A run with a large bra was failed for memory while nodes were idle

**How it showed.** A bra of 372 MiB and a state of 200 qubits with one entangled region, on six nodes of 384 MiB. One node was given 189 sites and two were given none.
After three restarts the run had `outgrown the memory, even with every node to itself`. With a product state it ended.

**Found by.** A test of the rules for shortages.

**Cause.** After a shortage, the cuts and the count of nodes that could help went only by the state's own sites.

**Fix.** They also count the bra's sites, by the sizes of its files (`with_bra` in `protocol/placement/memory.py`). The run now ends after one restart.

**Test.** `tests/simulation/memory/test_large_bra.py`.

**Cost.** None for a run without a bra.

**Limits.** The first layout still takes the bra to lie along the chain as the state does, which costs that one restart.
