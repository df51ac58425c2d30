# Living in jobs that end

A Slurm job ends at its time limit, or sooner and without a word, and comes back on other hosts. Our design assumed
machines that keep their names, their addresses and their disks. Three things had to give: where saved files
lie, where the store lives, and how a process leaves.

The options below were weighed by argument, and only the chosen ones were built. All trials ran on one busy host, under
Slurm 22.05 with four `slurmd`s on four loopback addresses. Nothing was measured on a real shared file system or at scale.

## Where saved files lie

| Option | Verdict |
|---|---|
| On each host's own disk, drained to a shared folder at the warning | No. `scancel` gives no warning, and takes both copies of a confirmed result |
| One machine in one shared folder, with one copy | No. One node would scrub and list everything, and a damaged file would have no twin |
| **The k-th task is machine `m<k>`, with a folder on the shared file system** | A requeued job finds its files wherever it lands. The folder is that of a one-host cluster, so `status`, `verify` and `token` needed no new code |

Two copies on one file system are not two machines. The cluster's file says `one_file_system`, and status then counts one
and warns. If a job returns with fewer hosts, the coordinator's host serves the folders that are left over.

## Nodes that are added

The first plan was to drain them at the warning. But a drain copies every old result that the machine holds, in a time
that nobody bounded, and a job that is killed does not drain at all. Two hosts of one job fail together, so pairing them is
the worst choice, and it is the likeliest when they outnumber the rest.

So added machines are **guests**: they compute, and no copy on them counts. It took one flag and a few lines in
`protocol/cluster/replication.py`. A guest has nothing to rescue, needs no lasting name, and may share a disk with anyone. The cost: each of its
shards crosses the network twice instead of once, into the cluster's own machines. With 96 guests and three such machines
that is 31 GiB into each for one checkpoint of 47 GiB, and the checkpoint interval, which goes by the time of the first
write, does not see it coming.

## One coordinator, on SQLite

etcd's members know each other by address, and the guard restarts a store only on those addresses. After a requeue all three
would be wrong at once. Three coordinators would also buy little, as the job dies with its first host, whoever leads.
So the batch script is the only coordinator, and Slurm's requeue is its failover. It holds a lock on the folder, which
keeps a second host from writing to the store. A lab that wants failover in seconds runs three fixed coordinators and adds guests.

## Leaving is not draining

`machine drain` is an operator's lasting decision, kept in the store. Using it for a signal would need the operator's token on every
compute machine, and somebody to undo it on return. Instead a node sets `leaving` in its reports. The leader gives it no
work, the sites migrate as under any new layout, and the node knows that it may go when it has no part in any run. A new life of the
same name starts without the flag, and serves. The same signal handler serves Slurm's warning and systemd's SIGTERM.

A whole cluster cannot leave node by node: its runs would move onto the guests, and the coordinator would end with
nothing saved. There the coordinator takes the warning, and gives no node any work, which suspends every run.

| Trial (24 qubits, bond 8, so these are the floors) | Outcome |
|---|---|
| A guest reaches its time limit | No restart; it works again 13 s later, of which 10 s is Slurm's wait before a requeue |
| The cluster reaches its time limit, and returns with another first host | Suspended, and resumed at the same gate 15 s later; the guest followed the new address |
| SIGKILL to both jobs; then `up` with one host instead of three | Resumed from the last checkpoint |

Each ended with the reference's state digest (`tests/cli/test_slurm.py`).

## What trying the operator's guide found

Every procedure for fixed machines was run on etcd with three coordinators; most are now `tests/cli/test_machines.py`.

- **A machine replaced under a new name at the old address hung the run for good.** The leader still sent heartbeats to the
  dead node's address. Its successor took them for its own, and dropped its sites each time. Orders now name their receiver.
- **Moving a coordinator cost a rollback**, in the order that we first wrote down. The new coordinator won the lease, and no
  node reported to it. Compute machines now get the new file first.
- **Nothing told when a drain was over.** `machine list` now counts the copies that a machine still holds, and `drain --wait` waits for none.
- There was no way to learn an installation's arithmetic before switching to it. Hence `bondchain arithmetic`.

Guests that vanish and nodes that leave were also added to the simulator's faults for one trial of 500 seeds (578 guests, 284
departures). No answer was wrong and nothing saved was lost. One seed found a pause that went unreported: a run that filled every
commit kept the leader from the runs after it. Runs now take turns. That shifted the trouble to another seed, in
which a slow store made each turn late, so a status now looks for silent nodes by itself. These two faults are not yet among the simulator's own.

The systemd units pass `systemd-analyze verify`. Their commands and signals were tried, but not under a running systemd.
