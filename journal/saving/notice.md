# A machine's notice is used to move its files

Two choices below lost files, and [were taken back](last-copies.md): the 5 s for checkpoints when all is stopped, and believing a copy that is only listed.

## The problem

A machine that got SIGTERM handed over its sites, and left after 1.3 s with its files, however long its notice was. The guide said to stop one machine at a time, but a cloud takes them back in groups.
In a trial, four of eight machines were replaced every 12 s, each with 5 s of notice and then wiped, beside three coordinators and one long run. **68 of 120 earlier results could no longer be fetched.**

## The options

| Option | Verdict |
|---|---|
| Declare the machine `draining` | A reboot would leave it drained. And a copy there would not count, so a cluster that is being stopped could not save its last checkpoints |
| Let the repair begin at once | It goes round the runs in the ledger's order, and not by what is at risk. It misses the files that an earlier leaver has just handed over, since the ledger does not name their new holders yet |
| Wait until every file is on two staying machines | A reboot of a machine with large states would always take its whole notice |
| **Copy by the disk's listing, and wait by what is at risk** | Chosen. It shares `cluster/evacuation.py` with [drains](drained-disks.md), and commits nothing |

Only the choice was built; the others were judged from the code.

## The design

Each file first gets one copy on a machine that stays, circuits and results before checkpoints and small before large, and then a second. The machine waits for the first for as long as its notice lasts, and for the second for 5 s at most.
Its disk goes on counting, and new copies go elsewhere if they can. Once it has been away for the grace period, the ordinary repair reads the new copies and puts them in the ledger.
A machine that stays only until the next notice hands on what it was given, since that is in its listing.

**Stopping everything** looks like the worst case: every holder leaves. Moving all checkpoints would then fill the coordinators' disks, and a full disk stops etcd. So if no node that computes stays,
checkpoints get only the 5 s. The price is that a cloud which takes *every* computing machine at once can take large checkpoints along. Circuits and results are still waited for.

**With no leader** nothing can be copied. A node waits while it hears any coordinator, since one may soon lead, and goes 10 s after the last. We first counted only orders, which would have let a machine go in the middle of a long election.

## What it gains

The same trial, on four cores of a busy host, with the coordinators on two of them. One run each.

| | Results out of reach | Machines replaced | A machine left after | Restarts of the long run |
|---|---|---|---|---|
| Release 0.2 | 68 of 120 | | 1.3 s | |
| Notice alone, with two copies | 0 | 40 | 1.4 to 5 s. Two were killed at 5 s | 0 |
| Notice, and a third copy of circuits and results | 0 | 36 | 1.5 to 3.8 s | 0 |
| The same with 2 s of notice, for 60 s | 0 | 16 | Seven were killed before they were done | 0 |

The long run had the same digest as with no fault, and took 120 s in place of 102 s.

In the simulator, the seeds from 6·10¹⁸ on give notice to groups of machines at random, and wipe them. In every other seed no fault harms a disk, and each confirmed file must then be on some disk at all times,
unless its machine was wiped before the leader had let it go. Two planted bugs break that. Seeds find a machine that leaves at once. One that counts on another leaver has needed a scripted story since results have three holders.

## What it costs, and what is left

- A reboot takes up to 5 s longer. Copies that it has caused stay until their run or checkpoint is deleted. Circuits and results have three holders, so one machine's reboot copies none of them.
- A copy on a staying machine is believed if it is listed. Reading them all, as a drain does, would make every reboot read other disks.
- A coordinator's own process takes no notice: its store could not follow anyway.
