# Fetching a large result unseated the leader, so that it could never be had

**How it showed.** A ZZ table of 3,000 qubits with error bars took the leader to 4.2 GiB, and it lost its lease.

**Found by.** The outside review of b0c0a14.

**Cause.** The result was decoded, given its bars and encoded in the leader's process, in calls that hold the interpreter for
seconds. A tolerance's policy did the same with every point, and opening a list decoded the requests of all its members.

**Fix.** Work on more than 2 MiB of files is done in a child (`runtime/workshop.py`), one large piece at a time, and the answer is
sent from a file. The child keeps floats in arrays, writes its JSON in pieces (`results/compact.py`), and works out bars for 2¹⁹
values at a time. The leader decodes only the request of the member that it opens.

**The largest list needed 5 GB all the same,** going by sweeps of a sixteenth of the limit, since each member's values stayed in memory as objects. Now each member is written to a
spare file as it is read, and only its totals are kept.

**Groups of shots were all held** until they were averaged. 300 groups with 360 strings each took 28 MB of objects. In proportion that is 1.1 GB at the limit for groups, and three times as much
for large shots. Now members are read in order and averaged as they come, in the same tree, and the same job takes 2.2 MB. One batch's file is still read whole.
The test is `test_the_child_does_not_hold_all_groups_of_shots_until_it_averages_them`.

**Measured** with three coordinators on four shared cores. The lead never changed. Memory is the resident size of the leader's process and of all its children, etcd among them.

| Result, each within 7% of the limit | JSON | Fetched in | The child's peak | The coordinator's peak |
|---|---|---|---|---|
| A ZZ table of 4,090 qubits at three caps. It was within 5e-16 of the exact one | 1.59 GB | 58 s | 1,243 MiB | 1,503 MiB |
| 15,930 observables at 500 points, at three caps | 0.80 GB | 45 s | 1,300 MiB | 1,619 MiB |
| 2²⁰ samples of 64 qubits at three caps | 0.28 GB | 8 s | 597 MiB | 849 MiB |
| A sweep of 65,536 points, each with a ZZ table of 26 qubits | 1.04 GB | 117 s | 280 MiB | 711 MiB |
| Z on 1,500 qubits at 1,588 points, at three caps | 0.26 GB | 85 s | 1,592 MiB | 2,017 MiB |

For the last two rows, the node computed the values of one point or member and saved them for all, as the whole would take an hour. The files, the ledger and the fetch were real.
A sweep of a sixteenth of the limit took the child 89 MiB, and 354 MiB before.
The run behind the first table above takes minutes: with 3,000 qubits and two caps, 159 s at b0c0a14 and 166 s after the fix, on crowded cores.

**Tests.** `tests/service/test_assembling.py`. It also shows that the child writes the same bytes as the plain way.

**Cost.** A result of over 2 MiB takes about half a second more, waits for others of its size, and needs room for its JSON on the
leader's disk until it has been sent, a list at first for twice that. A tolerance with such points reads all of them afresh each time that it is asked.

**What did not do.** A child alone: the bars of the largest table took several gigabytes there too.
