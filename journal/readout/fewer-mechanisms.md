# One mechanism for each thing, in the numerics

## The problem

A new kind of reading took edits in seven places before it reached a point: the request, its parsed copy, the parser, a walk, two methods of
the plan, and the point. Shards had two readers and programs two writers, and the sandbox had a type of message for each thing that it does.

Every change below was held to 22 small runs against the commit before: dense, in blocks, warm, in single precision, routed, transpiled, in
stretches, a series, an early stop and two start states. The bytes of the program and every value of every point, but for timings, stayed equal.

## What went

| Before | Now |
|---|---|
| `Quantities` copied six fields of `Request` | It holds only what needs parsing |
| The plan decoded each kind of walk in its own way | A walk writes its own values into the point, and all Pauli means lie in one row |
| Samples and amplitudes each had a model of time and memory | One, that of samples. It errs further on the long side for amplitudes |
| A step returned an outcome inside a second record | One record |
| Checkpoints and start states had a reader each | One, which always checks types and shapes. A start state gets further checks before and after it |
| The compiler and the copying of a program each wrote the file | `ProgramWriter` |
| The sandbox had two types of request, and a field of the reply for each answer | The name of a function and its arguments. They go as a pickle to the child, which trusts its parent. The reply is still JSON |
| The fingerprint followed the reference's imports, and a test checked that those were four folders | It hashes the folders, and the test follows the imports. With its cache warm it takes 6 ms for 13 |
| The router noted moves, and spelled them out as swaps afterwards | It writes the swaps, in the same time |
| Two joins, one of which took the entries of a density matrix that were wanted | One, which finds all four. No reading became slower |
| Two ways to make a tensor dense: by a cached mask, or block by block | A mask, spread anew from a cached table of blocks. That adds 2 µs for each site of a small state, or 4% to its entropies |
| Two builders of the table of a tensor with one left sector, and two tests of whether a site is ready for a piece | One of each |
| The reference's loop was a class with a generator, which two functions drove | One function, which a job calls for each member |

## What looked doubled, and stays

| Candidate | Why |
|---|---|
| Two patterns that blank out comments | The one that also knows strings took 0.95 s on a file of 60 MB, and the bulk reader's 0.15 s |
| Checking a program page by page, beside the compiler's writer | [Sorting and writing it again](../sharing/checking-programs.md) took two to three times the CPU time. That was not measured again |
| `mps/update.py`, which only tests call | It is the one readable statement of what the kernel does, and tests hold the two together |
| Finding equal records by a sorted hash, and not by a dictionary | Of a compilation of 0.95 s in which all gates differ, the dictionary took 0.40 s for 0.08 |
| Comparing those records a few at a time | All at once, a million short ones took 80 ms for 55, and 262,000 matrices 80 for 34 |
| Checking unitarity row by row | One `vecdot` or `einsum` took three times as long |
| The thread that scans the next batch of a file | Without it, three files of 1,500 qubits compiled 5 to 9% slower |
| Our own `np.unique` for the pages of a program | NumPy's took twice as long, which is up to 3% of a compilation |
| Sorting samples by sector | Without it, 1,000 shots at bond 256 took 125 ms for 105 |
| Limits on the number of gates, in five places of the readers | Each comes before an allocation that a hostile file could blow up |

All were timed on a busy Xeon, once or as the best of a few runs.

## Wrong guesses

We expected the readout to shrink by much more than it did, from 1,705 lines of code to under 1,600. Each of its kinds of piece does something that no other does.
We also expected dead code, and fast paths that gain nothing. Coverage and a search for unread names found one unused method, and most of the fast paths that we timed earned their place.
