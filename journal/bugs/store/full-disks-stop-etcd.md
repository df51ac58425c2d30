# Full disks stop etcd, and passed for lost ones

**The first is still open if another program keeps the disks full for long.** Nothing is lost, and no answer is wrong.

**How it shows.** Coordinators keep copies of runs' files, by default on etcd's disk. If most of those disks fill, the members crash, and nothing can be fetched or deleted until an operator has made room.
Meanwhile `store status` said that `confirmed writes may have been lost`, and that an operator can accept the loss. That would have given up writes which were intact.

**Found by.** Not recorded.

**Cause.** etcd has no reserve on its disk. And a member that crashes twice as it starts counts as damaged, whatever the reason.

**Fix,** of the second. A member reports whether its disk was full when etcd ended, and status then asks for room (`runtime/store/etcd/start_rules.py`). Who starts when is unchanged.

**Fix,** of the first, for our own files. On a disk that holds an etcd member, a write of a run's file fails as on a full disk once it would leave under 256 MiB (`runtime/etcd_headroom.py`).
That costs an `fstatvfs` for each write, on coordinators' machines only. Uploads and the scratch files of large results are not held to it: they last for seconds, and an upload takes only a share of what is free.

**Tests.** "only full" in `tests/runtime/store/etcd/test_start_rules.py`. In `test_full_disks.py`, `test_the_files_of_runs_leave_etcd_room_to_go_on`.

**Cost.** Protocol: `EtcdReport.is_full`.

## When another program fills the disks

A script that kept three members' disk full stopped the store after 4 s. Now the result is served and the run deleted after half a minute of that.

**Fix.** A file that holds room, as [SQLite has](a-full-store-had-no-way-out.md), does not help against a program that goes on writing: it takes what is freed before etcd does. So etcd must need no new room (`runtime/store/etcd/full_disk.py`).

- The guard holds 16 MiB behind the end of etcd's database, with `fallocate`. etcd does the same for its log.
- Each guard notes in the store whether its disk is full. While most are, submissions are refused and runs pause, so that the room lasts.
- A snapshot is a new file, every 2,000 entries, and still ends the member. It then keeps its data, where it used to erase them for a copy that would not fit. Once it is needed for a quorum, it starts with 50,000 entries between snapshots, and starts over when there is room.

**Tests.** In `test_full_disks.py`, "another program has filled the disks" was expected to fail, and passes. "cannot write a snapshot" is new.

**Cost.** 16 MiB on each coordinator, a trial file twice a second, and one more read of the store each second. Runs pause as soon as most disks are full. There are outages of some seconds at the first snapshot, and when room is back.

**What is left.** Snapshots cannot be put off for ever: all entries since the last stay in memory, and a guard must read them within the 5 s of a survey. "full for hours" is expected to fail.
We had also guessed that a restart needs no room. But etcd cuts off its log's spare room as it starts, and takes it again. On a crowded tmpfs, a program that wrote every 0.1 s got in between on two members of three, and the store stopped as before.
Files made in advance under the snapshots' likely names would count as snapshots when etcd purges the older ones. Only a disk or a quota of etcd's own is safe.
