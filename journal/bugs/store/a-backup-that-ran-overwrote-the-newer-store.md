# A backup that had run for a while overwrote the newer store

**Fixed.**

**How it showed.** A backup was put back, and ran without saving anything, as it does while no node is started. Then the newer store was put back, but on only one coordinator.
That member was started together with one of the backup's, whose log was by now the longer. It got that one's snapshot, and the newer store was gone from its disk.
With shorter logs, etcd crashed, or no leader was elected and nothing said why.

**Found by.** Not recorded.

**Cause.** By its [note](a-restart-erased-the-real-store.md), such a backup is just the newer store at an earlier moment.

**Fix.** Two members are not started together (`start_rules.py`) if either of these shows that their stores differ. Neither can be so of one store.

- *Their notes.* One is at a later revision, or further in the log, and yet lacks something that the other has. The revision alone was not enough, as some entries make none.
- *Their logs,* since a note lags. Each reports a checksum for each of its last 1,000 committed entries (`log.py`), and they differ at some index. An idle store takes about two minutes for so many.

**Cost.** Each guard rewrites its note twice a second, without a sync, and asks its etcd for two more statuses. A member that waits to start reads its log once more for each report.
Protocol: `LogState.tail`, 2 kB. Format: `indexes` in `origin.json`. Notes without them are still read.

**Tests.** The three cases of "a backup that has run for longer" in `tests/runtime/store/etcd/test_origin.py`, and "do not contradict" in `test_log.py`.

**Not covered.** A newer store that is ahead only by its last instant, which neither its note nor its log's commit index shows yet. That is [the bug of the last second](../disks/a-backup-of-the-last-second.md).
