# Full disks stop etcd, and passed for lost ones

**The first is still open if another program fills the disks.** Nothing is lost, and no answer is wrong.

**How it shows.** Coordinators keep copies of runs' files, by default on etcd's disk. If most of those disks fill, the members crash, and nothing can be fetched or deleted until an operator has made room.
Meanwhile `store status` said that `confirmed writes may have been lost`, and that an operator can accept the loss. That would have given up writes which were intact.

**Found by.** Not recorded.

**Cause.** etcd has no reserve on its disk. And a member that crashes twice as it starts counts as damaged, whatever the reason.

**Fix,** of the second. A member reports whether its disk was full when etcd ended, and status then asks for room (`runtime/store/etcd/start_rules.py`). Who starts when is unchanged.

**Fix,** of the first, for our own files. On a disk that holds an etcd member, a write of a run's file fails as on a full disk once it would leave under 256 MiB (`runtime/etcd_headroom.py`).
That costs an `fstatvfs` for each write, on coordinators' machines only. Uploads and the scratch files of large results are not held to it: they last for seconds, and an upload takes only a share of what is free.

**Tests.** "only full" in `tests/runtime/store/etcd/test_start_rules.py`. In `test_full_disks.py`, `test_the_files_of_runs_leave_etcd_room_to_go_on` passes,
and `test_something_can_be_deleted_when_another_program_has_filled_the_disks` is expected to fail.

**Cost.** Protocol: `EtcdReport.is_full`.

**What is left.** Another program can still take that room. A file that holds room, as [SQLite has](a-full-store-had-no-way-out.md), does not help against one that goes on writing:
it takes what is freed before etcd does. Room can be set aside inside etcd's database and log, but not for the snapshots, whose names nobody can foresee. Neither was built. Only a disk or a quota of etcd's own is safe.
etcd's own growth is not covered either.
