# Full disks stop etcd, and passed for lost ones

**The first is open.** Nothing is lost, and no answer is wrong.

**How it shows.** Coordinators keep copies of runs' files, by default on etcd's disk. If most of those disks fill, the members crash, and nothing can be fetched or deleted until an operator has made room.
Meanwhile `store status` said that `confirmed writes may have been lost`, and that an operator can accept the loss. That would have given up writes which were intact.

**Found by.** Not recorded.

**Cause.** etcd has no reserve on its disk. And a member that crashes twice as it starts counts as damaged, whatever the reason.

**Fix,** of the second. A member reports whether its disk was full when etcd ended, and status then asks for room (`runtime/store/etcd/start_rules.py`). Who starts when is unchanged.

**Tests.** "only full" in `tests/runtime/store/etcd/test_start_rules.py`. `test_something_can_be_deleted_from_a_store_whose_disks_are_full` is expected to fail.

**Cost.** Protocol: `EtcdReport.is_full`.

**What is left to try.** No fix for the first has been attempted, as neither of these is small. A coordinator's machine could keep no file that leaves etcd too little room. That does not cover etcd's own growth, or other programs. A file that holds room, as
[SQLite has](a-full-store-had-no-way-out.md), would have to be given up before etcd crashes, and kept from the file keeper.
