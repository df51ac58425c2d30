# A brief silence ended a notice

**Found by** a model, in an independent test of the fixes to notice.

**How it showed.** The only coordinator was paused for 13 s of a worker's notice of 60 s. The worker ended with its sites after 10 s, logged no warning, and the run went back. 7a6028b3 waited.

**Cause.** [The fix for revoked machines](a-revoked-machine-waited-out-its-notice.md) took any silence for a revocation.

**Fix.** A node with sites gives up only if it is also turned away: a coordinator has completed six handshakes in 10 s, and has ended each stream. One that is paused, dead or cut off completes none. A node that gives up logs `stopping before`.

**Tests.** `test_a_node_keeps_its_sites_while_no_coordinator_is_heard`, in `tests/simulation/files/test_spending_a_notice.py`, and `test_only_a_revoked_machine_finds_its_reports_turned_away`, in `tests/runtime/net/test_peers.py`.

**Cost.** A node with sites whose coordinators were stopped first waits out its notice, as up to 7a6028b3. One without sites still ends after 10 s of silence, and moves no files.
