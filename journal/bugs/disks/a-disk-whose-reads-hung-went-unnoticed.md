# A disk whose reads hung went unnoticed

**Found by** an independent test of the core, by a model.

**How it showed.** Reads of older files hung on the leader, while writes succeeded. A result with two sound copies elsewhere never came, and after four such calls
nobody got any large answer. The leader stayed, with no warning. A worker with that fault got sites again and again (P46, P7a, P32b).

**Cause.** Only the calls that change a disk were timed, and the leader read its own disk first, with no limit.

**Fix.** `ReadTimer` times each opening of a file and each read, in calls of at most 1 MiB, so that a large file on a slow disk is no hang. It leaves out the time in which the
process stood still, and allows for the writes under way. Unlike a write, a read is not excused because other calls get on, since the cache may serve those.

- After 2 s the machine becomes the last source of every file.
- After 12 s it is named, gets no work and no copies, and hands over the lead. Its files are copied again from sound holders. The scrub reads every file, so an idle disk is found too.
- A coordinator reads its disk on a thread that it can leave behind (`ImpatientDisk`), and does so after those 12 s. No second thread is spent on a file that hangs.

**What failed.** A hung read was first treated exactly as a hung write. One unreadable file then stopped all checkpoints of a cluster of one machine, whose writes were sound.
So it has a reason of its own, `READ_HANGS`. Two other designs were rejected untried. To unlist the machine would put its readable files out of reach too.
A short time limit on the leader's reads would have refused results that are only on a slow disk.

**Test.** `tests/simulation/test_hung_reads.py`, `tests/runtime/test_impatient_disk.py`, and the tests of reads in `tests/runtime/test_hang_timer.py`.

**Cost.** A coordinator starts a thread for each file that it opens, and for each read of a large one. That was not measured. The first call that meets the hang waits 12 s.
A child that builds a large result has no such limit, but reads only files that the coordinator has just read. A node that hangs while reading a page of its program
falls silent, and is replaced like any silent node. [Its disk is now named too.](a-read-that-silenced-a-node-named-no-disk.md)
