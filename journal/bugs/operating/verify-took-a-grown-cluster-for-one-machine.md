# `verify` took a cluster that had grown for one machine

**How it showed.** `cluster.toml` named only the coordinator's machine, and a second had joined. Every file was on both, but `verify` said "this cluster is one machine, so nothing is saved on two".
It also asked for only one copy, so it would have passed a file that lacked its second (P68).

**Found by.** An independent test met it once, and we repeated it on real processes.

**Cause.** `verify` took the number of copies from the file. The leader had been [taught better](../files/one-copy-on-a-cluster-of-many.md), but not `verify`.

**Fix.** It goes by the store, as a new leader does.

**Tests.** The two with "grown" in `tests/launch/test_verify.py`.

**Cost.** Just after a second machine has joined, `verify` names the older files that have yet to get their second copy.
