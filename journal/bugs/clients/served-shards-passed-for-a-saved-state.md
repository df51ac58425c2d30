# The shards that the API serves passed for a saved state

**This is fixed, but for states that an earlier version has kept. For those it is open.**

**How it showed.** A kept state was fetched over HTTP, shard by shard, and sent back as the start of another run. That run was off by 0.81 for an Ising quench and by 0.32 for a ring, with no warning.

**Found by.** A tester of the clients and connectors.

**Cause.** The API serves the last checkpoint's files as they are: in the sites' own bases, and without the order of the qubits. Only `Client.save_state` makes a saved state of them, and nothing told the two apart.

**Fix.** A node marks a checkpoint's shards with a member `raw` if its program reorders qubits or turns bases. Whatever reads a saved state refuses such a shard, and names `result --save-state`.
The shards of other runs are the user's state as they are, and are still taken.

**Test.** `test_served_shards_start_a_run_only_if_they_are_the_users_state` in `tests/service/test_queries.py`.

**Cost.** About 250 bytes in such a shard. Earlier versions ignore the member.

**What is open.** A state that an earlier version has kept has no mark. Its shards are byte for byte a sound saved state, of another state, so nothing that reads them can refuse them. The test's last case is expected to fail.
The mark cannot be added as they are served, since clients check each shard against the digest in its name. One partial fix is left, and was not tried: the leader could look for an upload's digests among the states
that are still kept, and read that run's program to see whether they are raw.
