# A flood of connections ended etcd

**How it showed.** A stranger with no key held connections to ports 7402 and 7403, and all three members ended.

**Found by.** The outside review of b0c0a14.

**Cause.** etcd lets any number of callers stall in their handshakes, and exits when it has no file left.

**Fix.** A small process beside each member counts its files every 10 ms, and hangs up on the surplus (`etcd/doorkeeper.py`). It keeps the newest callers,
and those to whom etcd has sent the most: a stranger never gets more than half a handshake. etcd starts with as many files as the system allows.
A proxy in front of etcd would give a hard bound, but would put Python into the path of every commit.

**Tests.** `tests/runtime/store/etcd/test_member.py`. The campaign's flood now strikes these ports too.

**Cost.** 8 MB and 2% of a core for each member. It needs `pidfd_getfd`: Linux 5.6, and no ban on tracing. Without that, `etcd.log` says so at the first flood.
