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

## What looked doubled, and stays

| Candidate | Why |
|---|---|
| Two ways to make a tensor dense: by a cached mask, or block by block | Without the mask, the entropies of 100 qubits in blocks took 13.5 ms for 9.8 at bond 8, and 23.6 for 19.2 at bond 32 |
| Two patterns that blank out comments | The one that also knows strings took 0.95 s on a file of 60 MB, and the bulk reader's 0.15 s |
| Checking a program page by page, beside the compiler's writer | [Sorting and writing it again](../sharing/checking-programs.md) took two to three times the CPU time. That was not measured again |
| `mps/update.py`, which only tests call | It is the one readable statement of what the kernel does, and tests hold the two together |

The first two were timed once each, on a busy Xeon; the first is the best of 15 readings.

## Wrong guesses

We expected the readout to shrink by much more than it did, from 1,705 lines of code to 1,602. Each of its kinds of piece does something that no other does.
