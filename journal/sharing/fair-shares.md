# Seats first, then shares, then nodes

*Three of the rules below had holes, which [the last section](#holes-that-one-owner-could-use) closes.*

## The problem
Forty researchers share a cluster. A few submit most of the work, most runs are small, and one may last two days. We do
not know how long a run will take: its bonds, and so its cost, show only as it runs.

## Options
1. **A queue for whole nodes**, in order of submission, as a batch system would.
2. **Time slices**, suspending one run for another. Each switch writes and reads a state of up to 47 GiB, and would have
   to come within seconds to help a small run. We did not build it.
3. **Elastic shares.** Migration is cheap, so a large run can give up a node at once and lose nothing.

`benchmarks/queue_model.py` runs the real scheduler on modelled time: 500 heavy-tailed runs from 40 skewed owners,
beside one endless run, which the first option holds to half the cluster. A run idles for a second as it starts and saves.

| Cluster, load | Policy | Wait, median / p99 | Start in 3 s, if under their share | Busy while work waits |
|---|---|---|---|---|
| 32 × 1 core, full | Queue | 63 / 123 s | 15% | 95% |
| | **Shares** | 0.1 / 24 s | 100% | 97% |
| 12 × 8 cores, full | Queue | 213 / 448 s | 8% | 61% |
| | **Shares** | 0.1 / 2.0 s | 100% | 96% |
| 32 × 1, all at once | Queue | 144 / 293 s | 18% | 95% |
| | **Shares** | 49 / 137 s | 100% | 98% |

No run was suspended. A decision takes 0.3 ms with 500 runs queued on 32 nodes, and 5 ms on 1,000 nodes. Starting 500
runs at once on 1,000 nodes took 0.25 s.

## The rules, and why
- **A seat is half a thread.** Small runs spend much of their lives starting and saving, so they share nodes. Large runs
  take only empty nodes after their first, as a chain goes at the pace of its slowest node.
- **Overbook before suspending.** An owner under their share gets a seat even if none is free, up to twice the threads.
  The excess drains as runs end, because heavier users start nothing meanwhile.
- **Suspend only for memory or when overbooked**, the heaviest user first, and never within five minutes of a start. Two
  runs that do not fit together take turns.
- **Past use fades with a half-life of an hour**, and at most halves a share. Without that limit, an old heavy user
  would get nothing for a day.
- **A run's bound on memory is a guess.** `--max-bond 4096` on a shallow circuit is never reached. So it reserves at most a
  quarter of the cluster, and only for its first five minutes; after that its real size counts.
- **Priorities order one owner's runs**, and never take from another owner.

Changes to a running run's nodes are now delayed: see [measured-links.md](../balancing/measured-links.md#small-runs-beside-a-large-one).

## Limits
Past use lives in the leader's memory, so a failover forgets it; shares are then equal until it builds up again. Runs with
no arithmetic yet all go to the largest group of like nodes, even if a smaller group is idle.

## Holes that one owner could use
Each was a rule about a run, where the promise is about an owner. Each has a test in `tests/protocol/placement/test_scheduler.py`, but for the last.

| What happened | Why | Now |
|---|---|---|
| Four tiny runs with a vast cap kept a large run suspended, and newcomers waiting | Each reserved a quarter of all memory, and that counted like state | A running run gives way only to state that exists. Room to grow only delays runs that wait, and an owner's room counts against others for a quarter at most. An owner who wants no more than an equal share of the free memory never waits for room |
| Ever higher priorities cut a colleague's share to a quarter | Each such run got a seat beyond the share, and kept it | It takes the seat of one of its owner's own runs. Only if all of those have larger states does it get one seat more |
| Endless small runs that came first left a large run one node of 24 for ever. We found this while fixing the others | A running run always kept its seat | After its turn, a run beyond its owner's share gets only what others leave |
| A circuit of 53 bytes took the leader to 13 GiB | The limits on a result held for each of 64 rungs | All rungs together may be three times the largest single result (`Ladder.check_size`) |

We did not drop the room to grow altogether, though that is simpler: one owner could then start dozens of large runs at once, which would all
run out of memory in their first turn. The price of the new rule is that different owners' first runs can still do that.

A tolerance counts as the most rungs that it could take, 15 up to a cap of 1,024, though it usually takes about half as many. So with Z on 1,500 qubits it
allows a series of about 300 points; given caps allow more. Leaving the lower rungs out of the result would not have been enough, since the
policy holds their points too. A result at the limit still takes gigabytes to build.
