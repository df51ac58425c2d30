# A coordinator that is restarted without a quorum gives no status

**This is still open if all nodes have restarted too.** Nothing is lost, and no answer is wrong.

**How it showed.** Two of three coordinators were killed, and the third gave a stale status, as promised (P48). Then it was restarted. `bondchain status` now failed after 30 s with "the cluster cannot answer now",
and named the two that the store waited for. So it stayed with two coordinators up, and ended when the third was back. `machine list` and `store status` answered throughout.

**Found by.** An independent test met it once, and we repeated it on real processes.

**Cause.** A stale status is read from the coordinator's own member of etcd. Without a quorum, a member is not started until every voter has told how far its log goes (rule 2 in `runtime/store/etcd/start_rules.py`),
since its disk may be old. So there is nothing to read from.

**Fix.** While no member in reach runs, stale reads of the ledger and the timelines come from the stopped member's database file (`runtime/store/etcd/resting_copy.py`). One pass finds each key's newest value, and checks the checksums and the census.
Nothing on a disk shows that it is old, but the nodes can: each now reports the last commit that its orders named. At first only file keepers did, but those can die with their coordinators. The disk is read only if some node tells of one, and it has all that are told of.
Researchers' tokens go by the same rule of witnesses as on any follower. The witnesses now also come from that copy, since a restarted coordinator has read no ledger.

| Option, judged on paper | Why not |
|---|---|
| Start the member | An old disk would vote, which can undo confirmed writes |
| A second etcd on a copy of the folder | It needs room for the copy, and must never reach the other members under the same id |
| Check only the term that the nodes have obeyed | A term can last for weeks, so an old disk would pass |

We had put this off because an index of the whole file seemed too large. Most keys are events of histories, which a status does not need.

**Tests.** `test_a_coordinator_that_is_restarted_without_a_quorum_gives_a_stale_status` in `tests/test_client.py` was expected to fail. It now first waits for the run to reach the database, which lags the log by 0.1 s.
`tests/runtime/store/etcd/test_resting_copy.py` holds the reader against etcd, and tries old and damaged disks.

**Cost.** We read one more of etcd's formats. That one pass goes through the whole database. Protocol: `Report.progress`.

**What is left.** After a power cut of all machines no node can vouch for the disk, and `tests/open_bugs/faults/lone_coordinator_gives_no_status.py` now shows that. Their notes on disk could, but a node reads them only at a leader's order.
A member that lagged by a commit stays silent too, and histories are not served. Researchers get nothing after five minutes without a quorum, because a refused revocation must hold by then.
