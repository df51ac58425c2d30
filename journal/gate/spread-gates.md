# A gate on blocks that stay where they were written

**The problem.** [Groups](../network/groups.md) need a gate whose owner holds only headers, whose parts read what other parts have left, and whose bits are the whole gate's.
[Lending's arithmetic](loans.md) had the parts, but its owner cut every request out of whole sites, checked every answer against them, and put the new sites together.
This entry is about `mps/spread/`, `kernel/part.c`, `kernel/script.c` and `kernel/placing.c`. The pieces of the merge, and who finds which vectors, [have changed since](overlapping-stages.md).

## The design

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| How does a part lay out what it writes? | Block after block | As a tensor, with a sector's blocks side by side | Any rows of a block are then contiguous, and go out as views |
| How often is an entry copied on its way? | Once, by its reader, who also applies compensation's factors and rounds to the try's precision | Pointers to blocks in the kernel's plan | A slice's states lie in runs of 32, and need the copy anyway. It takes 1 to 2% of a gate |
| What does a node know of a part? | Inputs in any order, and `next_step` | A message and a task for each stage | Waves, pieces and the shared merge came later, and no message changed |
| Who checks sliced vectors? | The first slice, with the whole gate's probe. The others send it theirs before they multiply | Each slice, or the owner with a margin | The verdict decides the route, and so the bits. All to all is needed only for a residual |
| What if a check fails? | The first such report ends the try | The owner repeats the part | Members are trusted, as owners are |

## What each step gains

`benchmarks/spread_gate.py` runs each step of one gate on one core, and puts its CPU time on the clock of a modelled machine with a modelled link. All blocks start elsewhere, and the bits are compared.
These are single local runs on a busy host, whose CPU times scatter by a tenth. So the table first has the mean number of machines at work, from which that cancels, and last the gain over the whole gate.
Each column adds to the one before. **None of these steps has been timed by itself in a whole job, or on a quiet host.**

| Gate, Gbit/s for each core | Machines | Components | Slices | Pieces | Waves | Gain with components alone, and with all |
|---|---|---|---|---|---|---|
| Two charges at 8,192, 0.5 | 2 | 1.21 | 1.19 | 1.18 | 1.42 | 1.2, 1.5 |
| | 4 | 2.31 | 2.30 | 2.31 | 2.42 | 2.2, 2.3 |
| U(1) at 4,096 in single precision, 1 | 3 | 2.15 | 2.16 | 2.11 | 2.33 | 2.0, 2.2 |
| | 6 | 2.23 | 3.49 | 3.66 | 4.00 | 2.1, 3.0 |
| Z2 at 1,536, 3.3 | 2 | 1.83 | 1.83 | 1.80 | 1.89 | 1.5, 1.6 |
| | 4 | 1.83 | 3.47 | 3.51 | 3.29 | 1.5, 2.3 |
| Dense at 1,024, 3 | 2 | 0.97 | 1.84 | 1.85 | 1.85 | 0.9, 1.4 |
| | 4 | 0.97 | 3.35 | 3.40 | 3.52 | 0.9, 1.8 |

- **Slices** exchange the rows of the matrix and of its Gram matrix, and each repeats the reduction.
- **Pieces:** a slice sends each quarter of its rows while it makes the next. That gains 1 to 5%. The waves of a lone component need the same pieces.
- **Waves:** a part weighs some components while the others' blocks come. A lone component or a slice merges its rows as they come, after the right site.
- **The shared merge.** Each component of Z2 needs every product of the merge, so apart they took 1.17 times the whole gate's CPU time. Now each part merges its rows of both. It then fetches half as much of the left site, and the bytes stay the same.
  At 2,048, the gain rose from 1.58 to 1.71 on two machines, and from 2.39 to 2.64 on four. In the table's last run it was lost in the noise on four.

One whole job has been timed on a quiet host of 32 threads on 16 cores, alternately and three times, before the shared merge and the later rules of dealing (c8c98718). All its answers were right.

    BONDCHAIN_LINK=5,0.2 python -m benchmarks.large_bonds ising --qubits 26 --bond 2048 --layers 4 -- --nodes 14 --threads 2

It took 67.8 s (64.7 to 67.8), and with the lenders of 1ff255f4 87.0 s (85.4 to 87.2). That is 1.28 times as fast, where we had aimed at 1.4. Its gates took 848 s of CPU time for 503,
on threads that share their cores. Nodes waited for blocks, slices or other parts for only 6% of the time.

## Dealing

We replayed the tables of a Hubbard chain at bond 2,048, on groups of two that own two sites each. A site took a fifth of a gate's time on the link, as on real machines at 32,768.
The times are modelled from the orders, over that of a gate that is divided evenly and waits for nothing.

| Rule, each with the one before | Time | Sites fetched |
|---|---|---|
| The least load plus half the fetch. Waves start with the most work for each byte | 1.16 | 1.93 |
| Waves in Johnson's order: first what is quick to fetch, and takes longer to weigh | 1.11 | 1.93 |
| The node that lacks the fewest bytes, until it has its share | 1.09 | 1.65 |
| The same, if the link reads half as fast as it is | 1.12 | 1.6 |

The first rule starts with the largest component, whose blocks took 3 to 10 s on real machines. Dealing each of 86 components by itself took the owner 25 ms a gate, with its two replays. With the tiny ones in lumps it takes 17.

## What we guessed wrong

- **That a fetch can simply be added to a part's price.** The second component of Z2 reads the same blocks as the first, so on a slow link both went to one node. But nodes fetch side by side. A test of the shared merge found it.
- **That waves are free.** Two components in different waves each made the products that they share, which added 7% to the multiplications. The first wave that needs a product now serves both.
- **That a component's bytes are what is left after its neighbours'.** Ordered by that, the first wave of a U(1) gate needed most blocks, and hid nothing.

## What was not built

These were argued from measured shares. A Z2 gate at 2,048 in double precision spends 0.16 on the merge, 0.16 on its Gram matrices, 0.28 on their reductions, 0.28 on the vectors, and 0.14 on the left site.

| Idea | The most that it could gain | Why not |
|---|---|---|
| One reducer, which sends its reflectors to the other slices | Z2 on three machines, 1.17 times, with 2.5 Gbit/s for each core at 2,048. On two, four or six, nothing | The others wait for the reduction either way, and then for a matrix of reflectors each, from one link. At the 1.25 Gbit/s of real machines of 8 cores, that takes all the gain |
| Unequal slices, so that a third machine helps both components | 1.15 times, there | It must repeat both reductions before it can help |
| A reduction that slices share | Nothing at these sizes | 128 exchanges of 2 MB take 0.4 s, and could save half of 1.1 s |
| A provisional header, so that fetches begin during the writing | The wait for the first wave: about a tenth | A failed check would then reach into the next gates |
| A local reading as a sum over bundles | The gathers of a series | Its sums run along whole rows, which slices cut, and a pair needs a merge. Its bits would change. The group shares out the gathers instead |

## What stands in the way

**The repeated reduction.** It is 0.28 of a component, so no number of slices gains more than 3.5 times, and three slices take 1.56 times the CPU time. With all of it on idle machines that is free. On one host it is not.

**A slice's link.** Each needs all of the right site ([with U(1), now half](replayed-layers.md)), and most of the matrix. For U(1) at 4,096 on eight machines with 1 Gbit/s a core, the link is busy for 0.55 of the 0.64 s before the reduction. More streaming cannot shorten that.

## Tests

`tests/mps/spread/` draws the dealing, the waves, the threads and the order of all events, and runs whole circuits on bundles. The fuzzer's `spread_gates` does the same with any blocks, spectrum and precision. It passed 1,350 cases, and 302 under the sanitisers, before the waves shared their products.
