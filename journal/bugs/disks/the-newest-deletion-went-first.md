# The newest deletion went first

**Found by** a model's test of the operator's tools.

**How it showed.** Eight machines shared a file system. Another program took room, and the newest of eight deletions lost shards while the oldest stayed. A trash that was copied to another machine also lost its newest first.

**Cause.** Each machine met the whole shortage from its own trash, in the order of a count that only that disk kept.

**Fix.** An entry's serial is its time in microseconds, so that those of all disks compare. A machine erases its own entry only if the older ones of all that share its room would not suffice. [The design](../../saving/what-the-trash-gives-way-for.md) has the options.

**Test.** `tests/runtime/test_disk_room.py`. The copied trash: `tests/runtime/test_trash.py`.

**Cost.** Serials are longer. Release 0.4 reads them, and its own are ordered by their dates.
