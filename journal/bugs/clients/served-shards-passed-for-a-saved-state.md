# The shards that the API serves passed for a saved state

**This is fixed, but for shards without a mark that are used away from the cluster which keeps them. No fix is left to try for those.**

**How it showed.** A kept state was fetched over HTTP, shard by shard, and sent back as the start of another run. That run was off by 0.81 for an Ising quench and by 0.32 for a ring, with no warning.

**Found by.** A tester of the clients and connectors.

**Cause.** The API serves the last checkpoint's files as they are: in the sites' own bases, and without the order of the qubits. Only `Client.save_state` makes a saved state of them, and nothing told the two apart.

**Fix.** A node marks a checkpoint's shards with a member `raw` if its program reorders qubits or turns bases. Whatever reads a saved state refuses such a shard, and names `result --save-state`.
The shards of other runs are the user's state as they are, and are still taken.

**Test.** `test_served_shards_start_a_run_only_if_they_are_the_users_state` in `tests/service/test_queries.py`.

**Cost.** About 250 bytes in such a shard. Earlier versions ignore the member.

## States that an earlier version has kept

Their shards have no mark. It cannot be added as they are served, since clients check each shard against the digest in its name.

**Fix.** `service/unmarked.py`. The arithmetic covers the code that writes shards, so only a run with another arithmetic than the leader's is in doubt. For that, a child process reads the program's header, and looks for the mark
in the smallest shard. If the state is raw and has no mark:

- its shards are refused with 409, unless the caller asks with `unmarked=true`. `Client.state` does, since it puts order and bases right;
- an upload of these very shards is refused, whoever sends it. The leader compares sizes first, and then digests.

**Test.** `tests/release/test_kept_states.py`, on a cluster of b0c0a14 with a reordered state, a turned one, a ladder's and a plain one.

**Cost.** The client of an earlier version cannot fetch such a state any more: it is told to use the cluster's version. Once for each state in doubt, and again under another leader, a child is started, and the program and one shard
are read on the leader's machine. That waits its turn with large results, and for a machine that holds those files. `Client.state` never causes it, but an upload that equals a kept state to the byte does.
A sound state that an earlier version has saved can be such an upload. A tester who attacked the fix had one refused while the holders of the old run's shard were off. So the shard is now fetched only if the program is raw
(the last test in that file). Such an upload still waits while both holders of the old run's program are off, unless that run is deleted.

**What is open.** Shards that an earlier version has served, or that were asked for with `unmarked=true`, still start a wrong run on one's own machine, on another cluster, or once their run is deleted or extended, or if they are written anew.
They are byte for byte a sound saved state, of another state: the earlier version wrote both kinds with one function. So nothing that reads them can tell, short of refusing every state that an earlier version has saved,
which the upgrade promises to keep. The last case of the test in `test_queries.py` is expected to fail.
