# A shard that was refused room raised an assertion

**Found by** an independent test of the trash's fixes, on the real programs.

**How it showed.** Under a quota, with 13 MiB in the trash, a run that keeps its state stayed paused. Status said that the disks were failing: "a patch replaces one whole write". No release had this.

**Cause.** After a refused write, `np.savez` closes its archive, and writes its directory over that write. `MeantFile` asserted that nobody does so. The assertion took the place of `EDQUOT`, so the trash never gave way. The tests had only shards of a few hundred bytes, which are refused when their buffer is flushed.

**Fix.** The rule is asserted only of a file that its writer has finished without an error.

**Test.** `test_the_trash_gives_way_to_an_archive_that_is_refused_in_the_middle` in `tests/runtime/test_meant_file.py`.

**Cost.** None.
