# What is urgent to copy follows from how few sound copies stay

## The problem

Seven bugs had one root. What was copied, and how soon, went by lists of kinds of file, and each list had left something out.
Notice [gave states 5 s](../bugs/disks/notice-to-all-took-kept-states.md), [believed unread copies](../bugs/disks/notice-trusted-an-unread-copy.md) and [crowded its own link](../bugs/disks/last-copies-shared-a-slow-link.md).
Repairs [passed over strays](../bugs/backups/strays-were-not-repaired.md), and were late for [checkpoints of shots](../bugs/disks/a-checkpoint-of-shots-waited-for-its-repair.md),
[queued circuits](../bugs/disks/a-queued-circuit-waited-for-its-repair.md) and [suspended runs](../bugs/disks/a-suspended-run-was-repaired-last.md).

## The design

| Order | Copies |
|---|---|
| 1 | Of files that are leaving, and that no staying machine lists |
| 2 | One read of each other file that is leaving. A bad copy puts its file in the first row |
| 3 | What a submission or a run under way waits for |
| 4 | Repairs of unfinished jobs, at once |
| 5 | Repairs of the other jobs, after the grace period |
| 6 | Second copies of what is leaving, drains, and then leftovers, strays and what is given up |

While the first row moves, only the first three and the repairs of runs under way are ordered at all. A place in an order is not enough, as each receiver fetches four files at once, and all may share one link.
A file's kind still breaks ties: of two last copies, a circuit goes before a checkpoint, and may use a coordinator's reserve.

## The options

Those without numbers were judged from the code.

| Question | Option | Verdict |
|---|---|---|
| Which copy is sound? | Trust the file keeper's last scrub | The rot may be newer |
| | **Read it during the notice** | Chosen. Asking every holder at once took 32 s for 10,000 small files, and asking one took 22 s |
| How are the coordinators' disks kept from filling? | A time limit for checkpoints | That was the bug |
| | Stop at a disk that is short of room | A disk says so only at its next scan, which may be many gigabytes later |
| | **Count what is ordered against the free room, less a reserve** | Chosen. The reserve is 1 GiB, or a quarter of what the folder holds and could take. A share of the free room alone would shrink at every stop |
| When is a second machine asked for a late copy? | After 2 s, as before | On a slow link, every machine fetches every file |
| | One race at a time, ever more seldom | With eight receivers, two files that needed 40 s took 78 s: each race that is lost goes on to its end |
| | **The same, and 15 s later unless a like file has arrived in time** | Chosen. They take under 60 s |
| | Call a fetch off, or have it report its progress | It would end the guessing, but needs new messages and a way to stop a disk's task |
| How are strays repaired? | Enter them in the ledger | A backup would commit what it knows nothing of |
| | **Count them in the listings** | Chosen |

We first blamed the slow link on second copies alone. The repeated fetches grow with the number of machines, and are the larger part.

## Two regressions

An independent test of this change, by a model, found both on real processes. Release 0.2 had neither.

**A receiver whose disk stalled was waited for.** With two such disks among four, a kept state of 2 MB left with its holders after 60 s. Races had been made rare for the sake of slow links, and the leader could not tell a stalled disk from one.
Now a node notes whether any fetch waits for its source. If none has done so or has ended for 1.5 s, and the time to check and sync their bytes, its file keeper reports that they are *stalled*. A late file then goes to another machine without a race. The same state is saved in 6 s, and 37 MB on slow links take 41 MB of traffic.
We did not use `hung_write_s`, which misses a disk that hangs in a read. A late file also prefers a receiver that has been prompt, so that the rare race is not spent on a second slow link.
The tests are `test_receivers_whose_disks_stall_are_passed_over_within_a_short_notice` and the one before it.

**Old states crowded out the last checkpoint.** When all workers stopped, 96 MB of kept states filled a link of 8 Mbit/s and every receiver's places, and the running job went back to gate 0.
Ranking the checkpoint first is not enough, as the states' fetches have begun before it is written. Holding them back altogether, as 0.2 did, loses them to a long gate.
So while runs are being suspended, each disk sends one large shard at a time, last in each order. That ends after 30 s, since a kept state was confirmed and the newest work was not.
That lost kept states, and [was taken back](spending-a-notice.md).

## How it is tested

`tests/simulation/files/test_last_copies.py` draws clusters with every kind of file, lets all but one copy of a third of them rot, narrows the link, and has machines leave or die. It goes by the disks' bytes.
Before the fixes, 19 of its 24 seeds with notice failed, and all 12 with deaths.

## What it costs, and what is left

The times are of one run each, on four cores of a busy host.

| One of three machines reboots, and the others have all its files | Before | Now |
|---|---|---|
| One small run | 1.3 s | 1.2 s |
| 16 files of 32 MiB, in the page cache | 1.2 s | 1.5 s |
| 10,000 files of 300 bytes | 1.2 s | 22 s |

- At that rate, a machine with over about 27,000 files uses up 60 s of notice, and logs that its disk must be kept. Its last copies have gone first, but rot among the unread files is not found.
- Stopping all workers puts every state on the coordinators' disks, up to their reserves.
- A receiver whose own link crawls looked like a slow source, until [fetches reported their pace](spending-a-notice.md).
- Leftovers and strays with one copy get a second.
- A new disk that is given a stray gets no mark of the store until that is pruned, as after a drain.
