# Why runs stalled beside a sick machine

## The problem
Under 40 episodes of faults on 14 machines, no bit changed and nothing was lost. But small runs of one second took up to a minute, and in 17
of the episodes status said only that no node had anything to do. Most causes had been inferred from logs. So each was first scripted in the
simulator (`tests/simulation/test_stalls.py`, and `test_blame.py` for the quarantined run), where it fails on 23a2faa.

| What was seen | The cause | Now |
|---|---|---|
| With the workers cut off from each other, a finished reading was thrown away again and again | Three things. The wait for a second copy was taken for a stall. A late machine was passed over for one grace period, just as long as it took to find the next one late, so two took turns for ever. And a run on many machines lost an attempt for each | See below |
| A checkpoint stayed at 220 of 256 sites for 79 s, and status blamed the disk | A retained value can be gone when the pending checkpoint arrives, and no node can know, as it may lie on any of them. In 1,200 seeds about 3% of such checkpoints fell short. Most had too little room, and some a spacing that had just widened | Nodes say how many sites they have given. If that stays below the number that have passed the layer for 2 s, the checkpoint is dropped, and another retained layer is tried |
| A quarantined run waited 48 s beside idle nodes | It waited until other runs had left *all* the nodes that it was granted, and preferred those that it had before. A run that is paused cannot leave | It starts on the free ones if their memory is enough, and occupied nodes are picked last |
| A starved machine or a slow disk kept getting small runs | Nothing measured either. Only the balancer knew of speeds, and it has no say over a run on one node | See below |
| A nearly full leader refused submissions and kept the lead | The refusal comes before any write fails, and only a failed write made a leader step aside | The coordinators' posts give the free room, and a slow disk counts as having none |
| A run said `running` for 38 s while it did no gate | The reason was held back for half the patience, which doubles with each stall, and for the time that the whole state might need to move | The reason is given after 3 s, and names what is awaited: a disk, a copy, or sites on their way |

## Second copies: a race, and not a shorter time-out
Calling a machine late after 1 s would have been the smallest change. But when the *source* is slow, that marks one machine after another,
and each fetches the file. So the chosen machine keeps its order, and one more is asked beside it: the leader's, which is the only one known to
reach every node. A machine is passed over only once it has lost such a race. In the simulator, eight small runs on ten machines that cannot
reach each other take 0.9 to 2.1 s each; before, the first had not ended after 120 s.

## Workers that are apart: our first design failed
We first let each run decide for itself: if all its links were broken, it kept to one machine for a minute. That passed the simulator, and the
campaign with its four machines (it is in 0b6e82e). On ten machines the benchmark below had runs that stood still for over 120 s, for two reasons.

- A run on two or three machines always has one machine that explains all its broken links. Only the runs together show that none does.
- The checkpoint that a run restarts from lies on machines that its new one cannot reach. With four workers and three coordinators,
  a coordinator had nearly always held a copy by chance.

Now the leader pools the broken links (`protocol/cluster/broken_links.py`), and its machine relays files. Second copies go on trying the links, which
tells when they are mended, so no run has to risk an attempt on finding out.

## Slow machines
| Measure | Why not, or why |
|---|---|
| Gate time against the cost model | The model is off by size class, and a small run has no neighbours to compare with |
| How long copies take | That blames the receiver for a slow source |
| Wall time against CPU time, for each task | Threads that wait for the interpreter would look starved |
| **CPU time while the node has any task, against one core** | Chosen. It misses a machine of many threads that keeps a quarter of a core, until only small runs are there |
| **The time inside fsync, once every sync has been slow for 2 s** | Chosen. Single hiccups are common on sound disks |

These were argued, not measured against each other. A machine must also be four times as bad as the median of the others, or a crowded
cluster would avoid itself. A large run keeps a slow machine, since its balancer can use what is left of it, and moving off and on again costs more.

Four timers that each meant "avoid this for a while" became one table (`protocol/cluster/backoff.py`), which has the four new ones too. Crowded and
stuck nodes are not in it, since they say so themselves for as long as it lasts.

## Measured
`python -m benchmarks.busy_queue --steady`: three coordinators and ten machines of one core in network namespaces, on 16 cores of a quiet EPYC
host, with a grace period of 10 s. Three owners always have a run of 64 qubits at bond 128, and a run of about 0.5 s arrives every 1.5 s.
A small run is timed from submission to answer. A large run's loss is its longest standstill, less the work that was unsaved when it began.
Each fault struck once, at a machine drawn at random, for 16 to 27 s. Each column is six clusters with seeds of their own, and the two were
not run alternately. All their answers equalled the reference's.

| | 23a2faa | Now | Goal |
|---|---|---|---|
| Small runs in calm: median; 99th percentile, which of 22 runs a cluster is nearly the worst | 1.2-1.5 s; 1.4-1.8 s | 1.2-1.3 s; 1.8-2.3 s | 3 s |
| The slowest small run: workers cut off from each other | 27.7 s | 1.3 s | 20 s |
| ... a slow disk | 10.9 s | 3.3 s | 20 s |
| ... the nine other faults | 4.4 s | 4.0 s | 20 s |
| Large runs' worst loss: a machine killed, paused, cut off | 7.8, 9.4, 8.6 s | 13.9, 11.4, 11.8 s | 15 s |
| ... a starved machine; one link cut | 0.5 s; 0.2 s | 8.5 s; 6.6 s | 15 s |
| ... workers cut off from each other | 33.5 s | **19.7 s** | 15 s |

This load is kinder than the one that gave 31 s and 67 s: the old code meets the goal for calm on it too, and its slowest runs are quicker than
ours, probably because a large run now shares its node for some seconds before it makes way. A silent machine costs 2.5 s more than it did, by design.
The row for a starved machine and a cut link is one sample each, and depends on whether a large run was using them; we did not look further.
Three earlier clusters with faults of random length gave 7.4 s at worst for a small run, and 24.7 s for a large one with the workers apart; most of that
trial was stopped before it had checked its answers.

A machine drawn at random is seldom the one that small runs are on. So we also aimed six faults at that one, once, on a crowded host. The slowest small run
took 14 to 15 s where its machine fell silent, and 10 s on a slow disk. But one took 29.5 s: it waited out a full disk that it could not load through, and
then met the next fault. Such an attempt is now given up at once, as on a slow disk; that was checked in the simulator, and not timed again.

## What is left
- With the workers apart, a large run does its unsaved work again on one machine where it had three, and so misses the goal of the grace
  period plus 5 s. Meeting it would take relaying sites, or a checkpoint behind the slowest site.
- A silent machine comes close to that goal, since a leader with other candidates [waits 2.5 s
  more](../testing/bugs-found.md#the-two-that-the-last-check-left-open).
- A slow machine is tried again 30 s after its last sign, and one small run then finds out whether it is still slow.
- While the workers are apart, a state that fits no single machine still stalls.
