# Checking every program

## The problem
Release 0.1 took an operator's compiled program on trust, because `bondchain run` compiles first and then submits the
program, and checking it again was thought to double the compiling. But `--dir` makes everybody an operator. A matrix
that was not unitary gave a run that ended `done`, with numbers, and a bad table in the index crashed the coordinator
at every start.

## Options
| Option | What it costs | Verdict |
|---|---|---|
| Check in the client | Nothing new | 0.1 did this for `submit`. Any other HTTP client went round it |
| Let `run` vouch for what it has just compiled | Nothing | Argued only. It is the same trust under another name, and a second path to keep right |
| Read all gates into arrays, sort them, and write them with the compiler's writer | See below | First built, in e6cfe90, since researchers' programs already went this way |
| Check page by page, and keep the uploaded bytes | See below | Tried and not committed. A flipped bit in zlib's padding then reaches the nodes: harmless, but the test of damaged programs noticed that the output was no longer ours |
| **Check page by page, and compress each page again** | See below | Chosen |

Seconds from the start of an operator's `submit` to its confirmation on two pretend machines, for 1,500 qubits and three
million gates. Four cores of a shared and busy host, a few trials each, so trust only the large differences.

| | Unchecked (0.1) | Sort and write | Page by page |
|---|---|---|---|
| Gates from a pool (`lab`) | 0.06 to 0.14 | 1.5, 2.1 | 0.7 to 1.3 |
| Every gate with a matrix of its own, 772 MB | 7.4, 8.0 | 11.9 | 12.2, 12.9 |

The last two columns were measured at different times, under different loads, and for distinct gates they show no gain.
Measured one after the other, the check alone, with its output thrown away, took these seconds of CPU time:

| | Sort and write | Page by page |
|---|---|---|
| Gates from a pool of 3,000 | 1.2, 1.8 | 0.5, 0.7 |
| Every gate with a matrix of its own | 7.4 | 2.4 |

For scale, compiling the first circuit from OpenQASM takes 2.1 s. A circuit that is submitted as OpenQASM or QPY is
compiled by the leader and pays nothing more. So the check is not free: `bondchain run` pays about a second for three
million gates, and about five if they all differ.

## Why it works without sorting
Each gate is stored twice, once in the steps of each of its sites. If every site's layers rise strictly, and each site
lists for its left bond the same layers as its neighbour for its right bond, then no two gates collide. Pages are decoded
by the function that nodes use, so what passes is what they can read. The index's tables are not checked but made anew.

Most of the time that is left is NumPy's overhead on 6,000 small pages. A decoder in C would remove much of it, but the
format would then have two readers. That was not built.

## Two small things that mattered
- The test of unitarity multiplied stacks of 4 × 4 matrices, which NumPy does slowly. It now puts the stack on the last axis.
  We expected that to be most of the cost for distinct gates. It was not: the whole check went only from 8.9 s to 8.2 s.
- The compiler's helper imported Qiskit at its second request. With programs going through it, the second rung of a ladder
  would have waited for an import that it never uses. It now counts only circuits, and starts with the coordinator.
