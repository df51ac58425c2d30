# Ten times the data

## The problem

We ran the design's job with ten times the qubits, the points, and the different gates. Each met a wall. All figures here are local, from
single runs on one or two busy cores. `benchmarks/large_data.py` times the same three sizes, and checks their answers.

## A page for each site

100 layers on 15,000 qubits took 73 s, against 3.2 s on 2,000. Half of a node's samples were in `Program.page`. The cache held 2,048 pages,
first in and first out, and sites take turns. So on a longer chain each page was dropped just before it was needed again.

Dropping the page that was least recently used fails in the same way. The cache now has a page for each site, which took that run to 13.6 s.
A page may take 50 KB, so beyond 32 MiB they count towards their node's memory.

## A series in blocks

4,000 points of 1,500 values on 1,500 qubits were refused, as 18 million numbers. On 126 qubits, ten times the points made 33 times the writes to the store
(12.5 and 415 MB), since each commit rewrote the list of all points.

| Option | Verdict |
|---|---|
| A key for each point | Linear, but a ladder could have 16,000 keys to delete in one commit |
| Merge old points into larger files | Fewer files too, but it erases confirmed files, with new ways to lose them |
| **A key for each 32 points** | Only `protocol/ledger/` knows. All else sees one `Saved`, as before |

The last, partial block stays under the old key, which may hold any number of points. So what earlier releases stored is already of today's form, and
is divided at its next change. A block's key begins with that key, so that a reader without a leader gets one commit's parts in one read.

`lab` on 1,500 qubits at bond 2, read at every layer, through `submit` and `result` on two machines with SQLite:

| Points | Run, s | Written, MB | For each commit, KB | Leader's peak, MiB | Its CPU, s | Result, MB | Fetched in, s | The child's peak, MiB |
|---|---|---|---|---|---|---|---|---|
| 401 | 57 | 2.8 | 12 | 91 | 8 | 20 | 3.2 | 76 |
| 4,001 | 778 | 46 | 13 at first, then 16 to 18 | 108 | 150 | 194 | 34 | 455 |

The longer run shared its cores with more work, so it took longer for each point, and made more commits for each.

The child that puts a result together held every point whole, each with its own copy of the 1,500 names. Now earlier points share the names, and keep only
what the series needs. A series may have 2²⁵ numbers, and one point 2²⁴ as before.

The leader's tick still grew from 17 to 44 ms in that run. One cause was that each machine's files are sorted into needed and unneeded at each new point.
Taking the saved points out first, as a set, has since brought that from 4.7 to 0.5 ms for each machine.

**What is not linear yet.** That difference of sets, a review of a run's files and a status still pass over all its points, though a review now asks the roster only about each
different set of holders. Reviewing a long series less often would have made that linear, but it would also delay the repair of its checkpoint after a death.
The limit of 4,096 points bounds both. Points that were given up stay under the old key, so they are rewritten until the run has read them again.

## One copy of the matrices

30 million gates with their own angles ran out of the compiler's 12 GiB. A matrix takes 256 bytes, and the peak was 615 for each gate.
We expected to need windows of layers. But tracing each pass showed that only three held two copies: joining the batches, fusing
across their seams, and clearing the noise for a symmetry. Each alone sets the peak, so none gains without the others.

- The bulk reader adds each batch to one array that grows by `realloc`. Allocating the whole and freeing the batches as they are copied would not do: the limit is on address space.
- That array has spare room, into which the products at the seams go.
- Unused matrices are squeezed out where they lie, and the noise is cleared there.

| `rxx` and `rzz` on 1,500 qubits | CPU, s | Peak, MiB | Program, MB |
|---|---|---|---|
| 3 million gates, release 0.2 | 11.1 | 1,882 | 767 |
| 3 million | 11.6 | 1,250 | 78 |
| 30 million, release 0.2 | refused | | |
| 30 million | 129 | 10,396 | 536 |

As whole jobs on two busy cores, 3 million such gates took 36 s and 30 million 546 s, with peaks of 1,432 and 10,132 MiB. They were within 5e-12 of the exact values. The larger shared its cores with a build for half of that time.

**Memory is still linear, and not bounded.** A circuit that is routed, turned into other bases, cut to a light cone, or read through Qiskit still has two copies at times.
The design for a bound is to map that one array from a file, and have those passes append to it too. It needs the confined child's limit to
be on private memory instead of address space, and the file to count against its user's share of the disk. That changes the sandbox, and is not built.
Windows of layers are not needed for it, and would change every digest, as ordering and symmetries look at the whole circuit.

## Smaller programs

| Option | Verdict |
|---|---|
| A kind and its angles | Fused gates have no kind, and nodes would have to repeat the compiler's arithmetic to the bit |
| zlib on groups of matrices | It spends time on dense matrices for nothing, and a page would inflate a whole group for a few of them |
| **Store each different column of a group once** | It compares bytes and computes nothing, and a matrix can still be read alone |

This alone makes the program ten times smaller (`mps/packing.py`). Dense matrices gain nothing, and lose 32 bytes in 256 KiB. The digest is that of the matrices
themselves, so it does not change. A program with up to 65,536 matrices also keeps its bytes, and earlier releases can read it. The options that lost were not built.
