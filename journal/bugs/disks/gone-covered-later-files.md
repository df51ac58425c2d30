# `machine gone` gave up files that were saved later

**How it showed.** After a backup was put back, the operator said `machine gone` of two machines that answer, as the guide tells. Later a new run finished, with its copies on those two.
They rebooted with their disks 8 s late. The run was failed, and its intact files were deleted.

**Found by.** An independent test of the operator's tools.

**Cause.** The word was kept by machine, for as long as that lacked any missing file. Here it lacked those of runs that had been deleted since the backup, and whose other holder nobody had given up.
So the word stood for ever, and covered whatever else the machine came to lack.

**Fix.** For a machine that answers, each run notes the word beside the files that are missing at that time (`Saved.written_off`). Then the word is spent. A note goes when its file turns up,
and `machine serve` takes all of a machine's back. Striking the machine from the file's holders would have been simpler, but could not be taken back.

**Tests.** `test_the_operators_word_does_not_cover_files_that_the_machine_still_had` in `tests/simulation/files/test_absent_disks.py`, and the next.

**Cost.** Two new fields in the store, which earlier releases ignore, and one commit for each run that still misses a file. Until the leader has been round all runs, which takes seconds, the word covers the whole machine.
