# A guest could hold up everybody's results

**How it showed.** A guest listed the points of a finished run as its own files, and sent a byte a second when it was asked for one. The leader, which lacked those points, asked it first,
and the result did not come. Such a fetch keeps one of the four places for building answers, or the only queue for large ones. A shard from a guest would have been passed on unchecked.

**Found by.** Not recorded.

**Cause.** `Roster.sources` named every machine that listed the file, in the order of their names.

**Fix.** It names no guest. Every saved file has two copies on other machines.

**Test.** `tests/protocol/cluster/test_roster.py`.

**Cost.** If only a guest still has a file, its result can be had once that has been copied to another machine, and not before.
