# Reading large sites on many machines

## The problem

On 96 machines the last reading [took 45 s, with the cores 5% busy](../testing/where-the-time-goes.md). Each spread site was gathered on one node, and then sent whole to its neighbour's node for their pair.
That is half a site to four fifths, and then a whole one, through one link and in turn. A series did so at every point, even at those that only watch the fidelity.
A traversal is worse: only two sites are under way, however many machines there are.

## Local values: terms

A density matrix is a sum over the sectors of its outer bonds, and the kernel already added it up in that order. So each *term* can be read by itself, as a tiny site or pair, with no new arithmetic and no other bit (`readout/by_blocks.py`).
The node that has the headers deals the terms to the holders, by load and by the bytes that each lacks.

| What is read | What moves |
|---|---|
| Single qubits, entropies, spectra | Nothing, but the blocks that were written in slices |
| ZZ on the bond of the sites' last gate | Likewise |
| XX there | The blocks of neighbouring sectors that another node holds |
| A pair between two groups | About one site, over all their links at once. That is the least: the two sites must meet |
| A string of three qubits or more, or a site with at most four blocks | It is gathered, as before |

Seconds on 32 cores with slowed links, in three rounds of 5ef68f95 and b60a919c. Both gave the same digests, and each job reads every Z, and ZZ and XX on every bond.

    H  BONDCHAIN_LINK=1,0.2 python -m benchmarks.large_bonds hubbard --qubits 52 --bond 4096 --layers 12 -- --nodes 32 --threads 1
    U  BONDCHAIN_LINK=2,0.2 python -m benchmarks.spread_series hot_region --layers 8 --ways all -- --nodes 16 --threads 2
    S  BONDCHAIN_LINK=1,0.2 python -m benchmarks.spread_series short_chain --layers 24 --ways all -- --nodes 16 --threads 2

| | Gathered: the job | Its last reading | By terms: the job | Its last reading |
|---|---|---|---|---|
| H | 35.3, 30.4, 29.8 | 0.8, 0.8, 1.0 | 32.3, 28.8, 28.7 | 0.5, 0.5, 0.5 |
| U, at every step | 34.3, 31.5, 31.0 | 2.0, 1.8, 1.8 | 30.8, 29.1, 28.2 | 1.0, 1.0, 1.0 |
| S, at every step | 21.1, 19.6, 18.9 | 0.8, 1.0, 1.0 | 19.3, 17.5, 17.6 | 0.8, 0.3, 0.5 |

The readings' CPU time rose by a third, as it now includes putting blocks together, and some are copied twice. The host was robbed of over 100 core-seconds in each first run.
S was called wrong in both versions, by 1e-3. Its exact state has 8e-4 of its weight beyond the bond, and the check had assumed 1e-8. It now goes by that weight.

On one node the local reading took 0.5, 0.1 and 0.3 s of `hubbard`'s 26.4, 24.5 and 23.4 in the medium size. At 5ef68f95, whose one node reads alike, it took 0.5, 0.2 and 0.0 s of `ising`'s 16.7, 15.0 and 13.3, and 0.2, 0.3 and 0.2 s of `strong`'s 20.3, 18.4 and 15.9.

**The last digest still gathers each site.** It is XXH3 over the entries in their dense order, which 0.3 has documented. A digest of the blocks' digests would need no gather, but would break a program that follows that page.
XXH3's sums over each KiB could be made by the holders, at a sixteenth of the bytes, but only by our own copy of its inner loop. So the gather stays, and runs beside the pairs. Kept states are checkpoints, and are gathered as those are.

Argued and not built: reading a pair inside its gate, whose parts have fetched those very blocks. A diagonal gate's parts lack the terms of XX, and the last point has no next gate.

## Traversals: sectors

An environment's block needs only two blocks of the one before, so each is sent on when it is made (`readout/by_sectors.py`). A site closes a twelfth of its work at a time, one step after another,
so that all threads share the first sectors and the next node can begin. The site's half is made afterwards, off the path that others wait for. That is a third more arithmetic, so one node alone crosses whole sites, with the same bits.

Rescaling to trace 1 needs all sectors. So a site with a bond of 2,048 and more than two sectors is not rescaled, until the bonds since the last rescaling have discarded 0.1. That moves a traversal's last bits there.

We replayed the steps' CPU times of Hubbard on 52 qubits at 4,096 for 26 nodes of one thread, with links of 1 Gbit/s. These are single runs on a busy host.

| | Seconds |
|---|---|
| Whole environments | 6.9, 7.4 |
| By sectors, at first (b60a919c) | 5.6 |
| ... and through sectors to which truncation has left no way | **3.0** |
| ... in the order of their charges, or of the sum of those | 2.9, 3.1 |
| ... with 40 steps for a site | 2.9 |

On 32 real nodes with such links, H with `--layers 0 --exact-readout` read in 5.5, 4.3 and 4.7 s at 49904dd2, and in 6.9, 7.7 and 5.7 s at 5ef68f95. That is 1.5 times as fast, and the aim was 1.8.
There a group's sites are first gathered by its owner, which then reads them all, while the members idle.

We first blamed the order of the sectors. The cause was that many sites have a sector with no block, and each of those waited for the whole environment.
