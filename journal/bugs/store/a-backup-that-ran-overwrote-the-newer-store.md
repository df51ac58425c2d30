# A backup that had run for a while overwrote the newer store

**A small part of this bug is open.**

**How it showed.** A backup was put back, and ran without saving anything, as it does while no node is started. Then the newer store was put back, but on only one coordinator.
That member was started together with one of the backup's, whose log was by now the longer. It got that one's snapshot, and the newer store was gone from its disk.
With shorter logs, etcd crashed, or no leader was elected and nothing said why.

**Cause.** By its [note](a-restart-erased-the-real-store.md), such a backup is just the newer store at an earlier moment.

**Fix.** The note also has etcd's revision. Of two members that may start together, the one at the later revision must have all that the other has (`start_rules.py`).

**Cost.** Each guard rewrites its note twice a second, without a sync.

**What is open.** A note lags behind its log by half a second. If the backup's log is the longer one and its note is not yet the later one, the notes are just what a loss of power leaves
of one store, and that must start by itself.

**Test.** "a backup that has run for longer" in `tests/runtime/store/etcd/test_origin.py`. With notes that lag, it is expected to fail.

**What is left to try.** Give each restart of the whole store a random name in the store, and note those too. Or let each new leader count a saving commit, which does not help a backup that has never had one.
