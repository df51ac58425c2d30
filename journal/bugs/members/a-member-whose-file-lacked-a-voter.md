# A member whose file lacked a voter gave up its seat and its disk

**How it showed.** One of three coordinators was restarted with a `cluster.toml` in which another had a different name. It gave up its seat, erased its etcd folder, and then could not start.
The store had two copies until the file was mended. Nothing was lost.

**Found by.** An independent test of the operator's tools.

**Cause.** The guard looked up the other members' addresses only as it started etcd, after it had made way for a fresh copy.

**Fix.** `runtime/store/etcd/member.py` looks the names up first. `store status` still says which one the file lacks.

**Test.** `test_a_member_whose_file_lacks_a_voter_keeps_its_seat_and_its_disk` in `tests/runtime/store/etcd/test_member.py`.

**Cost.** None.
