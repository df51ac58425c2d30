# A full store had no way out

**How it showed.** Once results had filled the disk of one host, or etcd had reached its quota, nobody could lead. So nothing could be read or deleted.

**Found by.** The outside review of b0c0a14.

**Cause.** Leading takes a write, and nothing kept room for it.

**Fix.** Each store keeps a reserve, and tells the leader when it has begun to use it (`StoreRoom`). The leader then refuses submissions, and later
commits only people's commands, while runs pause with the reason. SQLite's reserve is a file that it gives up piece by piece (`reserve.py`).
etcd's is the last quarter of its quota, which only commits that delete may use (`etcd/room.py`). The quota is now 10 GiB, so a store that
is stuck at the old 8 GiB has room to lead.

**Tests.** `tests/launch/test_store_trouble.py`, `tests/runtime/store/etcd/test_store.py`, `tests/protocol/leader/test_full_store.py`.

**Cost.** 16 MiB in each SQLite store's folder, and no submissions while the disk cannot spare them. etcd takes submissions up to 6.5 GiB.
etcd has no reserve on its *disk*: that is [still open](full-disks-stop-etcd.md).

**What failed.** At first a run's commit that found the store full was treated as one that is too large. Nodes then dropped their sites.
Now the leader resigns in that rare case, and the next term adopts the attempts.
