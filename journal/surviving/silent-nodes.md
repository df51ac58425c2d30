# A node keeps answering, however wide its runs are

## The problem
A node counts as alive while its reports echo new orders. Two trials silenced healthy nodes past the grace period. In one, they kept
82,000 files and several runs of 1,500 qubits on starved cores ([kept-runs.md](kept-runs.md)). In the other, a circuit of 60 bytes,
`h` on 100,000 qubits, shared a node with a colleague's run: the node was silent for over 30 s, and both runs stood still.

A profile blamed the scan of the disk and the building of reports. Reading the code found what made those fatal:

| Cause | Now |
|---|---|
| The next tick was due 40 ms after the last one *began*. Once a tick took that long, the node never read an order again | It is due 40 ms after the last one ended |
| Every report described every site, and each page of a file keeper's listing made a report | Above 256 sites, a page of 2,048, four times a second (`protocol/node/share.py`) |
| A load, a new plan, a new horizon or a retained checkpoint went through all sites under the node's lock | 1,024 at once, and the rest from a backlog at the following ticks (`protocol/node/sites.py`) |
| A row that threads share could be the whole chain | At most 2,048 sites |
| The leader allowed a load time only for its bytes, and restarted the wide run | Also a millisecond for each site |

## Options that were argued, and not built
- **A heartbeat from a thread that takes no lock.** A deadlocked node would then pass for alive, and the colleague's run would still wait.
- **No scan at a new keeper epoch.** Another file keeper may have changed the folder meanwhile, and a node cannot know that none did. The scan
  holds no lock, and a machine that is listing counts as present, so it only costs CPU time.

## Measured
The same circuit beside the same run, on one node of a busy host: no pause and no restart of either run in 150 s, and the colleague's
run finished.

A surprise: the wide run then did only about 100 gates a second while the other was there. Runs take turns by tasks, and each step of its last
reading, a tenth of a millisecond, waited for 10 ms of the colleague's gates. Small steps now run many to a task
([small-runs.md](../cores/small-runs.md)).

## What it costs, and what is left
The leader's picture of a node with 100,000 sites is up to 12 s old. A new plan still sorts all sites and looks at all pieces of readings in
one go, and a tick works off the backlog of every run, so dozens of such runs on one node could still delay it for seconds.
