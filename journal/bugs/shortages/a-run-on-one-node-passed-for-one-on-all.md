# A run that ran out of memory on one node was failed as if it had had all

**This is open.** No answer is wrong, and the run keeps its checkpoints.

**How it shows.** In seed 7000000000000660255 of the simulator, a run that fits on its five nodes was failed: "the bonds have outgrown the memory, even with every node to itself".
One of 400 fresh seeds with full nodes did so.

**Cause.** It is not established. The run's last attempt began on all five nodes, was moved onto one of them two seconds later, and ran out of memory there.
`see_shortage` in `placement/balancer.py` takes any shortage with a single worker for one in an even layout, and the verdict in `run/quarantine.py` goes by the nodes that are granted, not by those of the layout.

**What is left to try.** No fix has been tried. A verdict should need the layout itself to have had all nodes that could help.

**Test.** `test_a_run_that_was_moved_onto_one_node_is_not_failed_for_running_out_there` in `tests/simulation/memory/test_seeds_with_full_nodes.py`, which is expected to fail.
