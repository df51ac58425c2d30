# One survey, one module for files, and a library for uploads

## The problem

The code around the protocol had grown several ways to do one thing. Coordinators asked each other both by polling `GET /coordinators` with
the operator's token and at the guard's port. Three places wrote a file atomically, three probed a file's lock, three waited for a cluster's
nodes, and two asked Linux to end a child with its parent. The etcd store parsed its answers in five ways.

## What was done

| Thing | Now |
|---|---|
| Coordinators asking each other | `runtime/store/etcd/survey.py`. An answer has the coordinator's status, and the guard's report only if asked, since that may take reading etcd's log |
| Private files, whole writes, locks, rotating logs | `system/files.py` |
| Ending with the parent or the caller | `system/children.py` |
| Waiting for nodes | `has_all_nodes` in `launch/one_host.py`, for `run`, `cluster up` and `slurm up` |
| Parsing an upload | The push parser of `multipart`, in place of python-multipart's callbacks. It bounds headers and parts, and notices a form that is cut short, all of which we did by hand |

## What stays apart, and why

- **`children.py` and `supervisor.py`.** A command imports the first before it starts its children, and they import side by side with it
  ([quick start](../cores/quick-start.md)). The supervisor's imports take 36 ms more (`python -X importtime`), which every short job would wait for.
  For the like reason, `launch/processes.py` is not part of `one_host.py`: the command should not load a node, nor the supervisor a client.
- **How many nodes a coordinator reaches** is still posted in the store, and not asked for in the survey. The store is the one place that a leader is sure to reach.
- **Several coordinators on SQLite** have no guard and no keys for the store. The same survey then goes to the nodes' port, with the machines' certificates.
- **The compiler's output and a machine's files** are not written by `write_whole`. They are streamed, the first needs no sync, and the second must also run on the simulator's disk.

## The same search in `protocol/`

It found less, and no seed's story changed. Dataclasses became structs like most other records, a term carries out its own ticks,
a pause is told in one place, a node's fixed stops are one list, and a report has two tables of its sites instead of five arrays.
We had expected dead branches. But of the lines that 1,480 seeds never reached, each was a defence, a refusal, a part of status or a
feature that the simulator does not draw.

## Wrong guesses

- **That merging would shorten the code.** The first round of it left the package 6 lines longer: the duplicates were short, and each new function needed its imports and a signature.
  Only the library for uploads removed a mechanism.
- **That every read of etcd can be a transaction.** A learner answers a plain stale read, and refuses any transaction. So a member that joined could not check its values,
  and never got its vote. The guard's tests caught it.
- **That opening an upload's file for each chunk is free.** For 50 MiB it took 0.25 to 0.32 s, against 0.20 to 0.30 s before. With the file kept open, old and new are alike:
  0.25 to 0.34 s and 0.21 to 0.36 s, three times in turn on a busy host, for random bytes and for bytes that look like boundaries.
