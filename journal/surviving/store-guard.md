# An etcd member that starts is a suspect

## The problem
Raft assumes that a voter remembers what it confirmed. Take three members: A and B confirm a write while C
lags, A goes down, and B returns with an empty disk or last week's copy. B votes for C, and the write is gone
with no error anywhere. The study before the design saw this with etcd 3.4.23 for both kinds of disk, also with
`--initial-cluster-state existing`; NATS JetStream waited on an empty disk but lost writes on an old one.
`test_without_the_guard_the_worst_case_loses_a_confirmed_write` still shows the loss on every run of the tests.

An empty disk is easy to see. An old one is not: it is a good disk from another time, and any marker that we
might put on it is rolled back with it.

## What we do
Every start is treated as if the disk were old. The rules are one pure function, `etcd_guard.decide`.

1. **The others have a quorum.** The member has them remove its seat, erases its disk, joins as a learner, and
   is promoted when it has caught up: about half a second for a small store. Erasing is safe because the quorum
   that committed the removal did not include it, and holds everything before that entry.
2. **No quorum.** The guards tell each other how far their logs go. When every voter has answered, members start
   longest log first and *stop at a bare quorum*, so nobody is elected without the longest log's vote. The rest
   join by rule 1. A write survives if one copy of it did.
3. **Founding** needs every member to say that it has never seen an election, so two emptied disks found nothing.

Starting all of them once all are present is not enough: the old disk and the laggard could still outvote the
member that has the write. etcd answers no client before its first quorum, so we read its log files ourselves
(`runtime/store/etcd/log.py`). That is the ugliest part, and is tested against what the same etcd reported while it ran.

Three additions came from asking what happens next:
- A voter that is silent for 30 s loses its seat, down to a majority of the coordinators. Otherwise, with one
  machine gone for good, the next restart of any other would wait for it for ever.
- A disk may be lost while there are only two voters. Each has every write, so the emptied one starts blank in
  its old seat, in a bare quorum with the other.
- etcd's database file has no checksums, and rule 1 would copy a flipped bit to every member. So each value carries a
  checksum of key and value, a member reads all of them before it counts as serving and every ten minutes, and
  nobody erases a disk while a resumed member is unchecked.

## What we rejected, on paper
| Option | Why not |
|---|---|
| Guard only empty disks | Misses the old disk |
| Nodes remember the highest revision | Detects the loss afterwards, and not after a power cut to all |
| `--force-new-cluster` on the longest log | Drops the entries past the commit index on disk, which lags what was confirmed, and then confirms writes on one disk |
| Let the others vote but never stand | etcd's only knob is the election timeout, so safety would rest on timing |

## What it costs
Plain etcd is back as soon as any majority is. We are not:

| Case | What happens |
|---|---|
| One member restarts, on any disk, or is replaced by an empty machine of the same name | No outage beyond an election |
| All lose power and all return, one on any disk | Back by itself |
| One is gone for good, and another restarts over 30 s later with its disk | Back by itself |
| One dies while another is joining | [Back by itself](../bugs/store/a-second-death-stopped-the-store.md) |
| The quorum is lost, and a voter has not returned | Waits, naming it. Start it, if need be empty, or `accept_loss` |
| One of the last two voters is lost for good | Waits for an empty machine of that name, or for [`accept_loss`](../bugs/store/accept-loss-did-not-bring-the-store-back.md) |
| As many disks are emptied as a write had copies | Waits for `accept_loss`, which says what may be lost |

If *every* copy of a write is replaced by an old disk, nothing can tell. Damage that hides a whole key, and does not
stop etcd, is not seen either. Coordinators cannot be renamed or removed.

## Evidence
The rules are searched over all 94 outages of three members and 4,546 of five, with each member up to date, lagging, old or
empty, and running or stopped. `python -m benchmarks.store_faults soak` writes without pause to real etcd
while it kills random sets of members, pauses one, spoils one disk (empty, old or overwritten with noise), and half the
time kills again in the middle of the recovery. The host was busy, with a load of 10 to 150 on 32 cores.

| Members | Rounds | Confirmed writes | Lost | Needed an operator | Last start until all serve: medians by kind of disk | Worst |
|---|---|---|---|---|---|---|
| 3 | 90 | 25,253 | 0 | 0 | 1.6 to 6.4 s | 14.5 s |
| 5 | 60 | 30,661 | 0 | 0 | 5.9 to 17.2 s | 23.1 s |

These are kills, not power cuts: unsynced writes survived. The store answers sooner than the table says, as soon
as the bare quorum is up. Some of the slow rounds are etcd's: a starting member whose first proposal is dropped
waits 7 s to repeat it.

## Mistakes
- The first version looked for silent voters every 5 s. The failover benchmark paused one member about that
  often, and it was unseated five times without ever being silent for more than a few seconds. Now the leader looks
  twice a second, and one answer resets the clock.
- Pausing a member does not make it lag, as the writes wait in its sockets. The tests first push 16 MB past it.
