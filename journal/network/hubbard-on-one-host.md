# Why 32 nodes on one host take 26 s for what one node does in 14

## The problem
    BONDCHAIN_LINK=1,0.2 python -m benchmarks.large_bonds hubbard --qubits 48 --bond 4096 --layers 12 -- --nodes 32 --threads 1

This took 26.5 to 28.8 s at 37afcbba, and the aim was 20. **We missed it:** at be3ffb2c it takes 26.6 and 26.7 s. We looked outside the spread gate itself, and found little there.

## Where the time goes
Three traced runs at e58d7dec, on a quiet host of 32 virtual cores. They took 26.6 to 27.8 s.

| | |
|---|---|
| Until the first gate | 1.2 to 1.5 s |
| The last layout is committed at | 1.5 to 2.4 s |
| From the last gate to the command's end | 0.5 to 0.8 s |
| A layer at the cap | 0.7 s, of which the longest part is about 0.5 |
| Cores in gates; on the wire; deciding | 48 to 49%; 13 to 14%; 3 to 4% |
| Waiting for the owner; for blocks; for other parts; for a neighbour | 11 to 13%; 8 to 9%; 4%; 1 to 4% |

By a profile of another run, the kernel has 76% of the CPU time, the operating system 10% (4 to clear pages), Python 8%, TLS 2.5% and copies 2%. No function of Python's stands out.

## What we tried
One run each at be3ffb2c, all with the same bits. The layouts were forced on the planner.

| | Seconds | CPU seconds: gates; all |
|---|---|---|
| As it is: five or six groups of 5 nodes, and the chain's ends | 26.6, 26.7 | 379, 400; 525, 549 |
| Four groups of 7 or 8, and two lone owners | 26.1 | 384; 537 |
| Four groups of 8 | 26.8 | 402; 576 |
| Three groups of 10 | 29.1 | 418; 592 |
| Two groups of 15 | 27.8 | 401; 574 |
| No groups | 34.6 | 267; 319 |
| Python changes threads after 0.2 ms, not 5 | 27.0 | 389; 541 |
| **No limit on the links** | 24.8 | 401; 546 |
| One node of 32 threads | 14.5 | 391; 403 |

## What stands in the way
Neither the layout nor the link does. The 32 nodes use 540 s of CPU time, which is 17 s of all cores, and starting and ending add 2.
So 20 s needs cores that are busy for 94% of the gates' time, where they are for 66%. What is left is inside a spread gate: its uneven parts, and the 0.2 s of a layer in which its stages wait for each other.
