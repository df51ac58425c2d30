# Small jobs in a crowd: where they are compiled, and who goes first

## The problem
400 researchers sent 10 small jobs a second to 24e3b521, and it took in 6. Every circuit was compiled on the leader's host, and a slot went by who was compiling just then,
so light users waited as long as heavy ones: 21 s for the slowest 1%. With more owners than minimum shares, a job of a second also waited for a turn of five minutes.

## Where to compile
| Option | Outcome |
|---|---|
| On nodes | Not built. They have most cores, but a compiler may take 12 GiB that their runs have claimed, and every machine would see everybody's uploads |
| On followers | Chosen. They are trusted as the leader is, have the memory, and have Qiskit imported already. A cluster with one coordinator gains nothing |

A follower declines unless its code, libraries and arithmetic are the leader's, and the leader compiles whatever a follower does not. Saved states are still checked on the leader's host.

## Who goes first
A free slot goes to whoever has least compiling, and then to whoever has lately used least, with a half-life of a minute.

Short runs, of at most 30 s of work, have room of their own beyond what others may book: half the threads. At first a running short job counted against its owner's equal share,
and so had that owner's long run suspended. A test caught that.

## Figures
Single runs on four cores of a shared host. Freezing the helper's heap before it forks, by itself, took a small circuit from 130 to 65 ms, and later from 207 to 102 in three alternating runs: a collection in the child had copied all of Qiskit's pages.
The other changes were measured only together, with `python -m benchmarks.cluster.scale crowd --machines 6`, in which a machine is killed:

| Seconds, median and slowest 1% | Light users, confirmed | Answered | Heavy users, confirmed | Answered |
|---|---|---|---|---|
| Before, 20 s of traffic | 11.0, 17.7 | 11.6, 18.1 | 11.0, 17.8 | 11.5, 18.5 |
| After, 20 s | 1.6, 15.5 | 3.6, 17.8 | 9.2, 19.7 | 12.7, 22.5 |
| After, 14 s | 1.6, 3.6 | 3.7, 6.9 | 4.1, 9.2 | 8.2, 11.8 |

**The aim of 3 s for the slowest 1% is not shown.** Four cores do not carry this load. The leader used half of its own, but the two of the stores, followers and compilers were full,
and so was the one of all nodes and callers. In the last run, over nine tenths of the time in a slot went on waiting for the follower's child.
At 5 jobs a second on four machines, light users had 1.6 s and 3.8 s. The three stores, two followers and three file keepers then took 0.9 of a core, and each compilation about 0.14 s of the rest.
So 10 jobs a second need about two and a half such cores beside the leader's.
