# A run that fits was failed, because guessed sizes outlived measured ones

**How it showed.** In seed 7000000000000640165, a run with a hot spot in half of its chain was failed with `the bonds have outgrown the memory`. It had all five nodes, and two of them held only idle sites.

**Found by.** The fault simulator, seed 7000000000000640165.

**Cause.** A spread run is cut by the largest size that each site has had at any shortage. One shortage came while the run was loading, when sizes are guessed from those of the files.
So 22 idle sites of 352 bytes in all counted as 33,152 from then on, and layouts that were far from even passed for proof.

**Fix,** in `protocol/placement/memory.py`. At a shortage in an attempt whose sites have all been reported, earlier guesses are dropped.

**Tests.** `tests/protocol/placement/test_spreading.py`, and the seed. It also showed the two bugs of [runs that take turns](rivals-took-each-others-memory.md).

**Cost.** None that was seen.

**Limits.** A run that runs out before it has loaded in every attempt is still cut by guesses, wherever no node has reported.
