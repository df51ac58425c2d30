# Arriving sites took a node beyond `--memory`

**Found by** a model, while it listed what the documents promise. The manual admitted it.

**How it showed.** A node with `--memory 400M` joined a run of 400 qubits at bond 256, with even cuts. It was sent half of the sites, and came to hold 412 MiB (P98). It now peaks at 261 MiB.

**Cause.** Only tasks and guests' packets asked the budget for memory. Any other packet was read as it came.

**Fix.** Each packet says how many bytes its sender wishes to have sent, and how many of the peer's it has found room for. A link goes at most 4 MiB beyond that grant. A wish gets memory ahead of the tasks that wait, and its memory stays reserved until the sites have come. If it is refused for 5 s while none of the node's own sites are leaving, the run gives way as for a task. So full nodes cannot wait for each other for ever.

**Not chosen.** Both were judged from the code.
- Waiting for memory while reading the socket, as for guests. Behind a long gate, that would block all acknowledgements and other runs' sites, and the node would be called cut off.
- Granting by the room that was last measured, with no reservation. A gate could be given the same room.

**Two wrong guesses.** At first a wish stood in line with the tasks, so each site of a hand-over could have waited for several long gates. And its node did not count as busy, so the leader would have ended the attempt as idle.

**Test.** `tests/simulation/memory/test_arriving_sites.py`, and twenty seeds in `tests/simulation/test_limits.py` in which nearly every payload must ask. `test_a_large_site_gets_time_before_its_link_is_called_silent` now grants room first, and also demands that silence before the grant is not excused.

**Cost.** A site of over 4 MiB waits for a round trip before it sets out, and a move asks for 16 MiB in each round trip. On a nearly full node, sites and gates wait for each other, so a hand-over can miss its notice if long gates under way have reserved all of the receiver's memory. A node has one more thread. The 4 MiB of each link come out of the node's reserve of 128 MiB, so over thirty peers that all send at once could still exceed it.
