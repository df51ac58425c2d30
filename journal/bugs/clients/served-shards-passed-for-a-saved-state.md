# The shards that the API serves passed for a saved state

**This is fixed,** but for an old served shard that is given a saved one's name. No fix is possible for that, as the last paragraph shows.

**How it showed.** A kept state was fetched over HTTP, shard by shard, and sent back as the start of another run. That run was off by 0.81 for an Ising quench and by 0.32 for a ring, with no warning.

**Found by.** An independent test of the clients and connectors.

**Cause.** The API serves the last checkpoint's files as they are: in the sites' own bases, and without the order of the qubits. Only `Client.save_state` makes a saved state of them, and nothing told the two apart.

**Fix.** A node marks a checkpoint's shards with a member `raw` if its program reorders qubits or turns bases. Whatever reads a saved state refuses such a shard, and names `result --save-state`.
The shards of other runs are the user's state as they are, and are still taken.

**Test.** `test_served_shards_start_a_run_only_if_they_are_the_users_state` in `tests/service/test_queries.py`.

**Cost.** About 250 bytes in such a shard. Earlier versions ignore the member.

## States that an earlier version has kept

Their shards have no mark. It cannot be added as they are served, since clients check each shard against the digest in its name.

**The fix of release 0.2** was `service/unmarked.py`, of 127 lines. The leader read such a run's program in a child process, served raw shards only to a caller who asked with `unmarked=true`, and refused an upload with their digests.
That made a sound upload wait for the holders of somebody else's old run. And it protected only that one cluster, while it kept the run. We took the rest for hopeless, since one function wrote both kinds of shard, with the same bytes.

**The ending.** The bytes are equal, but the names are not. Every version has saved `sites-NNNNNN.npz`, and the API suggests no name. So `site.may_be_raw` refuses an unmarked shard if it is of a build between 0.1 and 0.2, has had gates, and lacks our name.
The server keeps that one file name of an upload. Of the real files of b0c0a14, all 4 served states are refused and all 4 saved ones are taken, on a cluster and without one. `unmarked.py` is deleted.

| Option | Outcome |
|---|---|
| Mark every new shard as raw or not, and go by the name for all unmarked ones | It would refuse a renamed state of 0.2, whose documents say that names do not matter |
| Go by the fields: 0.1 has 8, b0c0a14 has 17, and 0.2, which marks, has 26 | Chosen. No new mark is needed, and only the builds in between need their names |

**Test.** `tests/release/test_kept_states.py`, on a cluster of b0c0a14 with a reordered state, a turned one, a ladder's and a plain one; and the last case of the test in `test_queries.py`.

**Cost.** The served shards of such a build are refused even if they are the user's state, and so is its saved state if it was renamed, or sent by an older client. The message says what to do in each case.

**What the rule cannot see.** A served shard that somebody has given our very name. The shards of a run of b0c0a14 that had no gate at all, which look written by hand. And those of the unreleased builds from 3b3b5887 to 52910a42, which had 26 fields and no mark.


**Why the first of those stays.** No test of the file can tell it. In the archive of b0c0a14, `served-plain/0.npz` and `saved-plain/sites-000000.npz` have the same SHA-256.
A served shard of a reordered or turned run lacks just the order or the bases, so it is a sound saved state of another circuit. The only other rule is to refuse every plain state
that those builds have saved, and what users stored must open.
