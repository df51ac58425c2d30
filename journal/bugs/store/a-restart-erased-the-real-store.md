# A restart erased the real store, in favour of a blank or an older one

**How it showed.** Three coordinators started before their disks were mounted, and founded a blank store. The operator mounted each disk and restarted its coordinator,
one at a time, as the guide asks of every restart. Each came up serving, and afterwards no disk had the real store: all runs and tokens were lost.
The same befell a newer store that was put back in place of a backup. And when it was put back on only two coordinators, members of the two stores were started together, and etcd crashed again and again.

**Found by.** Following the operator's guide with mistakes ([the walk](../../testing/operators-walk.md)).

**Cause.** A member that starts while the others serve gives up its disk and copies theirs (`start_rules.py`, rule 1). Nothing asked whether theirs was the same store.
etcd's own ids cannot tell, as they follow from the addresses.

**Fix.** The store has a random name. Each guard notes it in etcd's folder, with the last job and the counts of [saving commits](../disks/an-old-backup-deletes-later-points.md)
(`runtime/store/etcd/origin.py`). A disk that has had a job is given up only for a store that descends from it, and disks of different stores are not started together.
`store status` says which they are. A disk of an earlier release has no note, and is kept if its log is longer than the others'.

One member's backup on all three coordinators made them wait for `the disks of .`, and accepting the loss would have started one member twice. They now say what is wrong.

**Tests.** `tests/runtime/store/etcd/test_origin.py`, and "copies of one member's disk" in `test_start_rules.py` beside it.

**Cost.** Each guard reads three keys twice a second, and rewrites a small file when they change. A disk that returns after its loss was accepted stays out until the operator
moves it away. Formats: the key `founding` and the file `etcd/origin.json`, which earlier releases ignore. Protocol: `EtcdReport.origin`.

**Considered.** Keeping the erased disk under another name. The operator would then have seen three serving members, and had to find three folders and move them back.
