# Open: a guest can name a huge file

**How it shows.** A guest that takes part in a run of 8 qubits reports a shard of 100 GB, and other machines are ordered to fetch it.
A fetch writes as many bytes as the name says before it checks them, so a guest that sends them can fill those disks. Revoking its certificate ends that.

**Cause.** [The check of names](../files/a-guest-could-name-any-file.md) looks at the folder and the suffix, and not at the size.

**Test.** "far larger than its sites can be" in `tests/simulation/files/test_bad_files.py`, which is expected to fail. It shows the order, and fills no disk.

**Not tried yet.** The leader could bound a shard by its sites and the bond cap, and a point by the request.
