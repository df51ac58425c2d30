# Bare mount points passed for disks

**Found by** the project's own records, and then shown on the real programs, and by a model's test of the operator's tools.

**How it showed.** Real disks were drained onto bare mount points, said `DRAINED` and were wiped. That happened on one host after disks had failed to mount, after an upgrade from 0.3, and when no formatted machine took copies.

**Cause.** One host formatted its folders at every start. The store's mark, which 0.3 wrote anywhere, counted as a format mark. And two unformatted folders counted as one only beside a formatted one that served.

**Fix.** A drain needs one of each file's copies on a folder with the mark of `bondchain format`, which a leader never gives. One host and Slurm write it only in a folder that they make, on a mounted disk, or before the cluster's first job.

**Test.** `tests/simulation/files/test_formatting.py` and `tests/runtime/test_formatting.py`.

**Cost.** In a cluster from 0.3 or before, a drain waits until the operator has formatted a machine that stays, and says so. Nothing on a disk tells those folders from mount points. So does a folder of one host that was emptied by hand.
