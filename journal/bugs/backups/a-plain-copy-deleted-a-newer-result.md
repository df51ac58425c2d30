# A plain copy of the store deleted a newer result

**Found** by a model, in a reading of the code. On real processes, a job was deleted under a copy while the machines with its result were off. They erased it when they came back.

**Cause.** Without the note of a restore, the leader wrote a tombstone unless a disk in sight showed further work. A result of the very attempt that the copy knew did not count as such either.

**Fix.** [The tombstone says how far the job had got](../../saving/what-a-store-cannot-see.md). A final point or a finished batch beyond that always counts.

**What failed.** Two seeds of the simulator found such results that stayed. In 1000000000000000062 the term that wrote it had itself cancelled the job, so no store can have confirmed it. A job now notes that term.
In 9000000000000000030 an earlier term had written it, which looks just like the bug. The simulator's last check demanded its erasure. We loosened that check, which was wrong: [the system was mended later](a-power-cut-kept-a-deleted-sweep.md).

**Test.** `test_deleting_under_a_plain_copy_that_sees_only_the_circuit_loses_no_newer_result` and the two after it, in `tests/simulation/files/test_adoption.py`.

**Cost.** While two disks are out of sight, such a deletion frees no room.
