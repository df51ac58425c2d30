# The soak is a profile of the campaign

## The problem
A study of an hour of faults, with scripts of its own, found what no test had: [unsteady machines](../surviving/unsteady-machines.md), [leftovers that pile up](../saving/few-leftovers.md) and [memory for each job](../surviving/kept-runs.md).
Those scripts repeated the campaign's cluster, faults, witness and checker, in 1,000 lines.

## The decision
`make soak` runs the campaign with the default grace period, and `tests/faults/soak.py` adds only what that lacked: links that flap, machines that keep crashing, a stream of small jobs, and samples of sizes.
The small jobs go through the real client. The study's own client waited 20 s on a silent leader, which made its slowest 1% four seconds slower.

## The first run
Seed 7301, each of the 15 kinds of fault once in ten minutes, on four cores of a very busy host. The checker found no breach. It took 13 minutes more.

| Small jobs | Count | Median | 99% | Worst |
|---|---|---|---|---|
| Under faults | 347 | 3.8 s | 7.5 s | 26 s |
| With none | 65 | 4.0 s | 5.3 s | 5.3 s |

The two slowest were on a machine as its link began to flap. A job on a silent node waits for the grace period, so it cannot end within 12 s. The figure at 99% thus depends on how many jobs a fault catches, and this load is lighter than the study's, with no bursts.

Threads and open files stayed level, and no run had more than five checkpoints on the disks. The largest coordinator went from 116 to 129 MiB, and the largest etcd from 48 to 73. Ten minutes cannot tell that from warming up.

**Not done:** the two hours that `make soak` takes by default, and 50 simulated hours on 96 machines.
