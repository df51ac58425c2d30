# The parser could read keys that lay among the packages

**Found by.** A model that held the documents against each other, which found it admitted in the operator's guide. Another model then reproduced it.

**How it showed.** A cluster's folder lay in a folder of `PYTHONPATH` that had installed packages. It took researchers' uploads, and a confined process could read a key there (P91).

**Cause.** The parser must read Python's packages, and Landlock allows everything beneath a folder.

**Fix.** Once it is confined, the parser of a researcher's upload tries to open each key. If that works, it refuses the upload unread, as on a host that cannot confine it. The workers of small members on a separate machine do the same.
The operator's key still submits, so `bondchain run` works wherever its folder is.

| Option | Why not |
|---|---|
| Compare paths as the coordinator starts | The parser's own `sys.path` decides, and links and mounts blur the answer. A wrong guess would stop a sound cluster, while a key that opens is no guess |
| Allow all beneath such a folder but the keys | Landlock has no rule that denies, so each sibling on the way would need its own |

**What stays open.** A node on the host of all coordinators trusts their check. That is sound for the kernel, but the node may have other packages or another folder of keys. An independent test by a model showed it: `tests/open_bugs/operating/node_beside_the_head_runs_members_within_reach_of_keys.py`.
If such a node always checked, `bondchain run` would run no list in a folder among the packages. A fix must tell the node whose member it runs.

**Test.** The last two in `tests/circuit/sandbox/test_confinement.py`: a real cluster, and a worker with keys in five places, each with and without Landlock.

**Cost.** Such a cluster takes no researcher's upload until its keys have moved. Each parser tries to open each key. Only the keys' folder is tried: the store and the data folders, or copies of keys, are not.
