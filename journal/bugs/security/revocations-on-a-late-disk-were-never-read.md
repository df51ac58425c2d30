# Revocations on a disk that was mounted late were never read

**Who found it.** A model, in an independent test of [an earlier fix](a-machine-kept-revocations-only-in-memory.md). Commit 7a6028b3 has it too.

**How it showed.** The coordinator's host was put back from before a token was revoked. Both workers started on bare mount points, and their disks, which remembered, came 10 s later. `machine list` called both disks `ok`, but the token worked until a node was restarted (P89).
Likewise, a revocation that was written to a bare mount point did not reach the disk that then hid it.

**Cause.** Each process read its file of revocations once, at its start, even if that reading failed.

**Fix.** `LineFile` in `runtime/revocations.py` looks at its file every second, on the thread that writes it. If that has changed, it takes in what is there, and appends what is missing.

| Option | Verdict |
|---|---|
| Read again when the file keeper finds another folder | It would miss a failed reading, and the coordinator's own file |
| Count whatever is found as written | Another process's line, or one whose sync has failed, may be only in the cache |

**Test.** `test_a_disk_that_remembers_counts_though_it_is_mounted_after_its_node_has_started` on real processes, and the last two tests of `tests/runtime/test_revocations.py`. All four cases fail on the old code.

**Cost.** A `stat` a second in each node and coordinator, and a reading of the file after each change. Each node of a machine appends a late disk's lines to it once more.
