# A store that is moved to a revoked machine has no nodes

**How it showed.** A machine was revoked, and then made the only coordinator by a restore. `machine serve` succeeded, but every node stayed unreachable for the 130 s that it was watched. Nothing was lost, and restarting the nodes mended it.

**Who found it.** An independent test of the operator's tools, by a model. Commit 7a6028b3 has it too.

**Cause.** The leader tells the nodes that its own machine is revoked, and they then hear nobody who could undo that. `machine revoke` refuses the last coordinator, but `store restore` has no such rule.

**Fix.** None was tried. A refusal in `store restore` would stop an operator whose old cluster is gone, and who can now get by with a restart. It would also miss a revocation that only the machines' files have.

**Test.** `tests/open_bugs/operating/store_moved_to_a_revoked_machine_has_no_nodes.py`, which is expected to fail.

**Cost.** None.
