# A coordinator that is restarted without a quorum gives no status

**This is open.** Nothing is lost, and no answer is wrong.

**How it showed.** Two of three coordinators were killed, and the third gave a stale status, as promised (P48). Then it was restarted. `bondchain status` now failed after 30 s with "the cluster cannot answer now",
and named the two that the store waited for. So it stayed with two coordinators up, and ended when the third was back. `machine list` and `store status` answered throughout.

**Found by.** An independent test met it once, and we repeated it on real processes.

**Cause.** A stale status is read from the coordinator's own member of etcd. Without a quorum, a member is not started until every voter has told how far its log goes (rule 2 in `runtime/store/etcd/start_rules.py`),
since its disk may be old. So there is nothing to read from.

**Test.** `test_a_coordinator_that_is_restarted_without_a_quorum_gives_a_stale_status` in `tests/test_client.py` is expected to fail.

**What is left.** No fix was tried. Starting the member would let an old disk vote, which can undo confirmed writes. A second etcd could serve a copy of the folder, cut off from all others, or we could read etcd's database ourselves.
Either is much new code, and would answer from a disk that nobody has checked: it may be a backup, or another store's, in which the same id is another run.

For release 0.3 we read through the second way, and did not build it. Full ids and revocations outside the store have taken away most of its danger. But `database.py` finds only one key of a small tree,
and a status needs the newest revision of a dozen keys, in a file of up to 8 GiB that is ordered by revision. So it would take an index of the whole file, and that lags behind etcd's log.
