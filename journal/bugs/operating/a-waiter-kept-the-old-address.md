# `result --wait --dir` waited for ever once the Slurm job had moved

**How it showed.** The job came back on another host and finished the run. The command that had been waiting still tried the old address. `watch` did the same.

**Found by.** An independent test of the operator's tools.

**Cause.** A client read the folder's `cluster.toml` once. Only the nodes read it again.

**Fix.** A client that was made from a folder reads the file again after each try that fails, and goes to the address that it finds there.

**Test.** `test_a_client_of_a_folder_follows_the_cluster_to_another_address` in `tests/test_client.py`.

**Cost.** One read of a small file for each failed try. A client that was given a URL has nothing to follow, as before.
