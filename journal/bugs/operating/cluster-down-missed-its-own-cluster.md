# `cluster down` did not know its own cluster from another container

**Found by** an independent test of [the fix before it](cluster-down-killed-a-stranger.md), by a model. No release has it.

**How it showed.** `cluster up` and `cluster down` each ran under its own `unshare -r`, as in two calls of a container. After 30 s the second said that the cluster may be on another host, and all its processes lived on.

**Cause.** To read a process's open files, Linux asks for the right to trace it. The same user lacks that in another user namespace, or with another group. A signal needs only the same user.

**Fix.** Where open files are hidden, a process of the stored group counts if its command line is one of ours. Counting every hidden process would kill strangers again, such as an `ssh-agent`.

**Test.** `test_a_cluster_is_stopped_though_its_open_files_are_hidden` and the next, in `tests/launch/test_one_host.py`.

**Cost.** On another host, a hidden cluster of the same user would be killed if its group had just that number.
