# A deletion waited for the wrong machines

**Found** by a model, in an independent test of [an earlier fix](a-plain-copy-deleted-a-newer-result.md). Once two machines had left by notice, or had new disks, deleting an earlier leader's ladder freed nothing.
That model also suspected the opposite, which the simulator then showed: under an old copy, `machine serve`, `drain` or `gone` for absent disks ended the wait, and the newer result's circuit was erased.

**Cause.** Every store waited for all machines that it had ever had, less those of which the operator had said anything.

**Fix.** `protocol/leader/deletions.py` goes by [the machines' notes](../../saving/progress-notes.md). If two show that the store is the newest, it waits for no absent disk. If one shows that it is not, it also waits for the disks that an operator's word has dropped, which `Cluster.former_marks` keeps. Otherwise it waits for at most a day.

**Weighed and dropped.** Leaving out the machines that have handed over or been repaired away. A copy from a cluster that was stopped in good order has all of them so.

**Test.** The last three in `tests/simulation/files/test_deleted_jobs.py`.

**Cost.** About 100 bytes in the store for each dropped disk. If a store has really gone back, and two disks of a job's time never return, deleting that job needs `store prune --strays`.
