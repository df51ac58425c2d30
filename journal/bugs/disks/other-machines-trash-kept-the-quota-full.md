# Other machines' trash kept the quota full

**Found by** a model's test of the operator's tools.

**How it showed.** After every run was deleted, 23 of 27 MiB stayed in the trash of other machines, and a submission was refused three times.

**Cause.** A refused write erased only its own machine's trash, and no count shows a quota to the others.

**Fix.** After a refusal the oldest entries go from any data folder of the same store on the same file system. An upload's share counts those too. It erases as much as the upload should need, where it took 64 MiB.

**Test.** `tests/runtime/test_disk_room.py`.

**Cost.** Two quotas on one file system that `statvfs` does not tell apart are taken for one, so one's refusal may erase from the other's trash.
