# A guest's packet could write into a node's memory, or have its reports dropped

**How it showed.** The first fuzzer sent packets only from a guest outside the run, which are never opened. From one that takes part, a site with the index -3, or old values
at layer 2⁵⁰, put the node's report out of bounds, so the leader would have dropped it for all its runs. A piece with a negative site went to and fro for ever.
By reading, a negative index, a false shape, or an environment of the wrong size also made the kernel write beyond its arrays.

**Found by.** Fuzzing a guest's packets, and reading.

**Cause.** No field of a payload had a bound, and the kernel trusts indices and shapes.

**Fix.** A guest's payload is checked before it is taken in (`protocol/node/packets.py`), and one that fails costs only its run's attempt. A node also checks its own
report on a run that has guests, and gives that run up sooner than send what the leader would drop. A join checks the size of the diagonal that it is asked for.

**Test.** `tests/protocol/node/test_packets.py`: every field of seven kinds of payload, in both directions.

**Cost.** About 20 µs for each site from a guest. The cluster's own nodes are still trusted.
