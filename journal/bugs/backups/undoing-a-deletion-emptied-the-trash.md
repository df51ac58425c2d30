# Undoing a deletion emptied the trash

**Found by** a model's test of the operator's tools.

**How it showed.** With etcd and over a third of the disk free, 0 of 11 files came back after a restore.

**Cause.** Each process made room from its first second on, before any leader had named the jobs to take back.

**Fix.** A process erases only what it knows the store not to have. A leader asks its ledger, and a node needs the word of one, which lasts 3 s. [The design](../../saving/what-the-trash-gives-way-for.md) has the options.

**Test.** `tests/runtime/test_disk_room.py`.

**Cost.** Orders have a field more. While no leader serves, a trash gives way only if the store is refused room.
