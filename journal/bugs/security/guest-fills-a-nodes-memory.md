# Open: a guest can fill a node's memory with packets

Found by reading. A node reads a packet whole, up to 1 TiB, before it looks at whose run it is, and holds one that comes before its plan for 5 s.
So a guest can have a node killed for lack of memory, and the runs there go back to their checkpoints. It takes a guest's certificate, and revoking that ends it.

**Test.** `test_a_guest_that_has_no_run_on_a_node_cannot_make_it_hold_a_large_packet` in `tests/runtime/net/test_peers.py`, which is expected to fail.

**Not tried yet.** A plain limit would refuse the sites of honest guests. The reader must know which peers share a run with the node, and how large that run's sites can be.
