# A third copy for circuits and results

## The problem

Two copies survive one loss at a time, but pre-emption takes machines in groups. When two of eight left at once, 2 of 40 finished results could no longer be fetched, and with three, 3 of 40.
A checkpoint is replaced within minutes. A result is kept for months, and cannot be read without its circuit, which the cluster cannot make again.

`verify` was content all the while. It read the disks of the machines that had left, which were sound, and never asked whether anybody could serve them.

## Which files

| File | Third copy | Why |
|---|---|---|
| Program and request | Yes, up to 128 MiB | 3 million gates of 64 kinds take 3 MB, and 300,000 gates with their own angles take 77 MB |
| A program of 767 MB | No | A copy that nobody waits for would hold one of a machine's four transfers for minutes. On a disk that it does not fit, each try would fill the disk and have the machine excluded |
| Points and batches | Yes, once their run has ended | Each commit rewrites all that a run has saved, so a third copy for each point as it comes would add commits of the largest entry that there is. And a lost point of a run that is under way [costs little](taking-back.md) |
| A start state, a kept state, a checkpoint | No | They can have 50 GB, and their files are many, so a limit on each file would not bound them |

## The options

| Option | What became of it |
|---|---|
| Save on three machines before confirming | Not built. Confirmation and `done` would wait for the slowest of three, and a cluster of three could confirm nothing with one down |
| Make the copy, and leave it out of the ledger | Not built. It costs no commit. But every review would have to search all machines for it, `verify` would not read it, and a verdict of loss would not wait for it |
| Make it in the background, and name it in the ledger once it is there | Chosen: `Review.add_spare_copies` in `protocol/cluster/review.py` |

The ledger names a third holder only while that has its copy. If it leaves and no other machine can take its place, the ledger names two again, so nothing ever waits for a third.
A first third copy is no event in the history, and a machine that is late with one is not held to blame.

## What it costs

In the simulator, with 12 machines, once each. The CPU time is that of the leader's real ticks, on a host that was busy, so it varies by a tenth or more. The other times are simulated.

| Work | Third copies | Leader's CPU | Commits | Written to the store | Submitted to done: median, longest | CPU in 20 idle seconds afterwards |
|---|---|---|---|---|---|---|
| 200 small jobs, 5 a second | off | 2.97 s | 405 | 1.76 MB | 1.34 s, 1.76 s | 0.28 s |
| | on | 3.66 s | 412 | 1.90 MB | 1.33 s, 1.87 s | 0.47 s |
| One series of 500 layers, read at each | off | 2.57 s | 283 | 15.3 MB | 41.8 s | 0.28 s |
| | on | 2.49 s | 298 | 16.6 MB | 40.8 s | 0.15 s |

So a small job costs the leader about 3 ms more, and almost no further commit, since its third copies are noted in commits that are made anyway. This was not measured on real processes.

## Wrong guesses

- We left a finished run to the scrubber's round. With 700 kept runs and the simulator's smallest limits that took over ten minutes. A run that changes and has no attempt is now looked at at once.
- We expected a third copy wherever three machines serve. Two machines whose disks were swapped count as one for a day, since both folders may be mere mount points, and so only one of them gets a copy. We left that.

## `verify`

It now also asks the leader, through `GET /out-of-reach`. Comparing the ledger with the list of machines would have needed no new call. But it would miss a machine that answers without its disk,
and would raise a false alarm for a file that another machine has under its own name. The leader answers only once each silent holder has had its grace period, so a busy machine is no breach.

A checkpoint has since got a third copy too, [while machines keep being lost](../surviving/deaths.md).
