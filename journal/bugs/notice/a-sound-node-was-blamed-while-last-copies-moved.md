# A sound node, and then the memory, were blamed while last copies moved

**Found by** an independent test of the core, by a model. 7a6028b3 does not have it.

**Seen.** A run was resumed while its only checkpoint was being copied off two stopping machines. Status said that the idle third machine could not load it, and then that a state of 12 MB needed the memory of the other two.

**Cause.** The load timed out, although no other node would have had the shards sooner. The node was avoided for that, and an avoided node's memory counted as none.

**Fix.** While last copies move, a wait for shards that only stopping machines have is not charged to the load, and status names those machines. An avoided node's memory counts when we ask whether a run needs machines that are away.

**Test.** `test_a_load_that_waits_for_last_copies_is_not_held_against_its_node` in `tests/simulation/test_standstills.py`, and the test after it.

**Cost.** A node that truly cannot load is found only once those copies have arrived somewhere, or the notice is over.
