# A drained disk held the only store

**Found by.** A model that held the documents against each other, which found it admitted in the operator's guide. Another model then showed it on real processes.

**How it showed.** In a cluster of three machines, `machine drain m0 --wait` succeeded, and m0 wrote `DRAINED`. The only SQLite store lay beside that folder, so wiping the disk would have lost every job's record (P66).
The command printed a warning, which neither a script nor the file repeated.

**Cause.** A drain looked only at the machine's data folder. The store lies in the coordinator's folder: by default beside it in a cluster's file, and two levels up under `cluster up` and Slurm.

**Fix.** The leader knows from the cluster's file which machines have the store. A disk with most of its copies, which for SQLite is one, does all of a drain but never gets `DRAINED`. `machine list` says why, and so does `--wait`, which succeeds. A cluster on one loopback address is left as it was, since each folder counts as a disk there.
Other names for its host count too, by the rule that keeps two copies apart. A file `DRAINED` from before the disk got the store is removed.

| Option | Why not |
|---|---|
| Refuse the drain | It is also the way to move work and files off a head node, and the first step in moving its store |
| Have `--wait` fail, also on one host | The first version did. It would have broken two scripts of earlier bugs, which follow the guide: they drain the head, and remove only its data folder |
| Copy the store along | It goes on changing, so the copy would be old at once |
| Compare the devices of the two folders | Partitions and subvolumes of one disk differ in that. On one host, where each folder counts as a disk, no machine could be drained |
| Withhold the file while most of etcd's machines are draining | Draining all coordinators with `--wait` keeps files off them, as `tests/cli/test_machines.py` does, and that would fail |

**What stayed open.** Three etcd coordinators could all say `DRAINED`. That was [fixed later](most-of-etcds-disks-said-drained.md).
A lone etcd coordinator cannot exist, as the cluster's file must name three or five.

**Test.** `tests/simulation/files/test_draining_the_store.py`. `tests/cli/test_operate.py` drains m0 on one host.
`test_the_head_with_a_sqlite_store_gives_up_its_files_but_never_says_drained` in `tests/cli/test_machines.py` drains the head of fixed machines on real processes, and then removes its data folder.

**Cost.** The machine of a SQLite store is never listed as `drained`, even if the store is on a second disk there.
