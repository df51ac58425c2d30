# Where the cores wait in a hot region at bond 1,024

## The problem
`jump` takes two regions of a dozen bonds from 64 to 1,024, and `moving` has three that wander, by blocks. Their gates were to take at most
1.4 times *the bound*, max(work / cores, critical path), on links of 10 Gbit/s. They took 1.6 and 1.4, and we blamed the balancer: we
[supposed](measured-links.md#hot-regions-at-bond-1024-on-links-of-10-gbits) that a few large gates could not be shared evenly among nodes.

    BONDCHAIN_LINK=10,0.2 python benchmarks/job.py jump --qubits 96 --seed 5 --cores 32 -- \
        --nodes 4 --threads 8 --max-bond 1024 --cutoff 1e-10 --precision double --observe Z0

## What the traces showed
We followed the last gate back, always through the neighbour that ended later. All this is on 32 AMD cores, at 7d6cd4f, one traced run each.
`moving` has 300 qubits and 88 layers.

| Nodes × threads, seed | Seconds of gates | Times the bound | That chain: in gates | At links | Waiting for a thread |
|---|---|---|---|---|---|
| `jump`, 4 × 8, 5 | 17.7 | 1.55 | 15.7 | 1.6 | 0.1 |
| `jump`, 4 × 8, 6 | 17.1 | 1.63 | 15.7 | 0.8 | 0.3 |
| `jump`, 1 × 32, 5 | 14.7 | 1.42 | 14.4 | | 0.1 |
| `jump`, 1 × 32, 6 | 13.9 | 1.25 | 13.6 | | 0.1 |
| `moving`, 4 × 8, 5 | 7.6 | 1.46 | 6.9 | 0.2 | 0.2 |
| `moving`, 4 × 8, 6 | 9.2 | 1.43 | 8.1 | 0.7 | 0.2 |
| `moving`, 1 × 32, 5 | 7.5 | 1.42 | 7.0 | | 0.3 |

**So the guess was mostly wrong.** For nine tenths of the time the chain is inside a gate. Cuts lie in the regions after a second or two, and one
node, which has no cuts and can lend any core to any gate, misses the bound by nearly as much. A site of 16 MB crosses in 39 ms, of which 13 are the
pretended link and the rest the real connection, since `BONDCHAIN_LINK` adds the two.

The time is lost inside the gates. Clocks around each shared step of a warm gate with bonds of 543, 1,024 and 632, on six Xeon cores, gave:

| Of 234 ms, and 862 ms of CPU time | Milliseconds | Cores at work |
|---|---|---|
| Seven larger products and copies | 128 | 5.1 |
| 52 small ones, mostly of Gram-Schmidt | 60 | 2.8 |
| Between them, on one thread: the guess, sorting, the check, the last rows of Gram-Schmidt | 46 | 1 |

A layer of `jump` has only about seven large gates, and those of a region begin together, so they reach their thin parts together. The reported
critical path counts all that a gate shares as spread evenly, so the bound is lower than this kernel could reach.

`moving` on one node has gates enough. Its cores were handed out for 98% of the time, and yet computed for 74%. We did not find where the rest goes.
Spinning did not win it back, so it is not the time to wake a thread. Waits for the interpreter and for fresh pages remain as suspects.

## What we tried
Seconds of gates on shortened circuits: 20 layers of `jump` and 48 of `moving`. The variants took turns, and all gave the same bits. A star marks
a run from which the host withheld 3 s of CPU time or more. Both variants also had a mutex that spins, and shared products only from 2²¹ terms, not 2¹⁹.

| | As it was | Threads spin for 2 ms before they sleep, even in a full pool | They spin for 1 ms, and a gate keeps its core while its last tasks end |
|---|---|---|---|
| `jump`, 1 × 32 | 4.07, 3.78, 4.25*, 3.77 | 3.63, 3.58, 3.99*, 3.73 | 3.69, 3.70, 3.49, 3.55 |
| ... times the bound | 1.39 to 1.54 | 1.38 to 1.47 | 1.36 to 1.38 |
| `jump`, 4 × 8 | 4.52, 4.62, 4.40 | 4.58, 4.33, 4.47 | 4.44, 4.63, 4.50 |
| `moving`, 1 × 32 | 3.66, 3.83, 3.54, 3.54 | 3.66, 4.37*, 3.69, 3.64 | 3.65, 4.14*, 3.49, 3.66 |
| ... times the bound | 1.35 to 1.40 | 1.39 to 1.57 | 1.36 to 1.47 |
| `moving`, 4 × 8 | 3.72, 4.11, 3.77 | 3.86, 4.29, 3.87 | 3.82, 3.90, 3.66 |

Only `jump` on one node gained, by about 6%. **We kept only the higher threshold,** which both variants have and which costs nothing. Spinning
takes two to nine times as much idle CPU time, which a shared host would feel. We have one run of the threshold without spinning (at 2²², 3.58 s), and on six cores it made no difference.

These had one or two runs each, on a host whose noise was 20%, and none was kept:

| Tried | Result |
|---|---|
| Every thread keeps its scratch memory. Clearing fresh pages is 6% of `jump`'s CPU time on a Xeon, and 12% of `moving`'s | About 5% less CPU time on one node, and no clear gain in wall time. It would hold up to 400 MB for each idle thread |
| Huge pages for new sites too | Nothing clear |
| Helpers go to the gate with the lowest layer first | Nothing clear, like [urgency](../cores/tiles.md#urgency) before it |
| 48 threads on the 32 cores | `jump` the same, and `moving` slower |

**The aim is about met on one node, and missed on four.** What would help is a shorter gate, with less on one thread, and not another balancer.
