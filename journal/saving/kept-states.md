# A kept state as the input of another job

**The problem.** To go on from a run, its owner fetched the state and sent it back. At the sizes that we aim for that is over 100 GB each way, and far beyond the limit on uploads.
Lists could not start from a state at all.

## Whose files are they?
| Option | |
|---|---|
| The second job names the first one's files, and deletion counts references | Nothing is copied. But a file is dead once its job has a tombstone, and that is safe under any backup only because no other job can need it. A store from before the second job would erase its input. Repairs, drains and quotas all go by one owner too |
| Deletion is refused while any job needs the state | The same fault under a backup, and a chain of runs could never shed its past |
| Hard links | No bytes are written, but one bad block would be in both jobs, and a copy that was never read would count as saved |
| **The second job copies the shards under its own names while it is staging** | Chosen. Staging already waits for two checked copies of each input. Only their origin is new, and no rule about deleting changes |

It costs a second pair of copies until the first run is deleted. One is made from the holder's own disk, and one crosses the network. Locally, on two cores, reading a kept state of 164 MB as a new job took 1.3 s in all, against 4.1 s to send it and keep it.

That leaves the time before the confirmation. To let a deletion through would break no promise, but would destroy the state that a waiting `submit` needs. So it is refused, from the ledger alone.
If the state is lost in that time, it is computed again into other shards. The staging job could then never be confirmed and would block its key, so the leader erases it at once, and the waiting `submit` is told.
At first the client's next try erased it. That left the client waiting for as long as a slow copy may take, and then crashed the leader, which took every submission to leave a job. 240 seeds had missed it, and so had a scripted loss, whose state came back in the very same shards. The audit found it when a finished run was written off.

## Who turns the sites?
A kept shard has the first run's bases and clocks, and each member of a list may want other bases. To rewrite the shards would make a new state for each. Instead a small *note* comes first among them, and each node turns its sites as it loads them.
It turns them into the user's basis and on from there, even where that ends where it began. So the bits are those of a run from the fetched folder, and the reference stays the yardstick.

## What does the compiler know of it?
It needs the bases that the blocks show, whether sectors have definite counts, and a digest for the draws.

| Option | |
|---|---|
| Take them from the first run's result | Nothing is read. But the bases there differ in their last bits from those found in a folder, results have no counts, and states that are kept already would need another way |
| **The leader reads the state once** | Chosen: 0.67 s for 164 MB, in portions of 256 MB, and it remembers the answer. At 100 GB that is minutes on one machine's link, which was not tried. The holders could do it side by side, as a task of their file keepers |

## The series
The earlier series is one more input of the new job, and gets a third copy as a result does. To join the two in the client would have tied the second result to a run that may be deleted, and left the dashboard and the HTTP API with half a curve.
