# Only the disk itself says that it may be wiped

## The problem

`drained` was said of the ledger, but the operator wipes a disk. The two differ when the store is a backup, when a folder has come back under another name, and when a
disk is not mounted. Three bugs lost files that way ([under a backup](../bugs/operating/a-drain-under-a-backup.md), [a renamed machine](../bugs/operating/a-renamed-machine-was-drained-at-once.md),
[a silence](../bugs/operating/a-silence-ended-a-drain.md)). Their fixes, `draining.py` and `shortfall.py`, had grown to 239 lines that guessed whether an unseen disk could hold something unknown.
They still left two ways to lose files, and refused in plain use, after every change of leader. Our own tests had shown that the leader sees the same in a good case as in a bad one.

## The options

| Option | Verdict |
|---|---|
| More conditions for an unseen disk | No rule passed both the tests of plain use and those of the bugs |
| The operator confirms each doubtful disk | It moves the guess to somebody who knows less |
| Go by the disk's listing, and keep the verdict in the store | A backup from before the drain saves new files on the disk, and the operator, who was told `drained`, wipes it |
| **Go by the listing, and keep the verdict on the disk** | Chosen. It needs no knowledge of which store is the newest |

## The design

`cluster/evacuation.py` compares the disk's listing with those of the machines that count, and orders copies and reads until each file has been read on two of them.
`leader/drains.py` then has the file keeper write `DRAINED`. Copies that the ledger credits to the machine are left to the ordinary repair and read afterwards, or each would be made twice, on different machines.

**What removes the file.** "The store says that the machine serves" cannot, since a backup says that too. So the file holds the drain's id, which the leader commits before it orders the write.

| The disk's id is | The machine is declared | The leader |
|---|---|---|
| In the ledger | `draining` | Calls it drained |
| In the ledger | Nothing | Has the file removed: only `machine serve` leads to this state |
| Not in the ledger | | Commits the id, and declares the machine `draining` |

We first meant the file keeper to draw the id. Then a `machine serve` that overtakes the write finds no id to end, and the file that arrives a moment later drains the machine again. A flag in the leader's memory
would not do either, as `machine serve` may be said while the machine is off. `machine gone` forgets the id, or a disk that came back would have its file removed with nobody's word.

**The last moment.** A disk can be mounted between the leader's decision and the write. So the task that writes the file first scans, and does nothing if it finds a file of a run that the leader has not heard of. It takes the place of the
file keeper's scan, so a new leader gets no whole listing that misses it, and no copy is fetched meanwhile.

**Read, and not merely listed.** The leader used to take a file for read when it was next listed. But an inventory repeats all that has not been acknowledged, so a file that a scan had just found passed for read.
An inventory now says which files were read. Repairs that rest on old copies gain by that too.

## What we guessed wrong

- We used `are_one` to keep a machine from being its own target. It also holds of any two folders that may be mount points, so a renamed machine could not drain onto a new disk, and five tests hung. That caution is right
  between the two targets, and wrong between the source and a target. `share_a_disk` is the test without it.
- The first version surveyed a disk in one step. For 77,000 files that held the leader up for 0.7 to 1.2 s, every few seconds, and a disk that kept getting files would never have been found complete.
  A survey is now spread over ticks, which take 13 ms in the median and 0.2 s at most, and a file that arrives is looked at by itself.
- We first let the file decide alone what `machine list` says. That lost a check of the old code: a drained disk's old copies can become the only ones in reach. The file stays then, but the machine is not called `drained` until they have been copied again.
- We asked whether a saved file lacks a copy only before the file was written. A mount point that came up within 2.5 s of the holders' silence got it, and stayed `drained`. Its test showed that, and was given a delay, which a second reader undid.
  The question is now also asked afterwards, of a folder that is not the one which the ledger expects. Asking it of every folder with no run failed another test: a machine that had never held a file stopped being drained.
- The ledger kept a drain's id for ever, so one `machine serve` removed the file from every disk that bore that id, however much later it came back. The campaign found it by putting an old disk back (its seeds 4201003 and 4202003).
  The id is now forgotten once the serving machine lists a disk without the file, unless this leader has ordered a write that it has yet to see. If a new leader misjudges that, the machine is `draining` again, which is the safe side.

## How it is tested

The simulator's seeds from 9.1·10¹⁸ on swap copies of the store while an operator drains machines, and wipes each disk that says `DRAINED`, often under another store. No file that any store
has confirmed may go with it. A planted drain that moves only the runs which the store knows is caught by that check in a scripted story. Seeds did not find it in 100 s, as every holder must be wiped.

## What it costs, and what is left

- A machine that is off shows as `draining, unreachable`, even if it has been drained, and a dead one is never drained. Its operator says `machine gone`.
- Each file is read once on two other disks. Leftovers and strays now take room there.
- A disk that is full or read-only cannot write the file. The leader then says that all its files are safe, and why it is not drained.
- A bare mount point can get `DRAINED` if the store has never seen the machine's disk, and [the machine's own note](what-a-store-cannot-see.md) is lost too. That is why the guide says to look at the disk.
- The file speaks of the moment at which it was written. Files that somebody copies into the folder later are not covered.
- A leader whose own machine is drained still keeps there the circuits that it needs. Those copies do not count.

## Notice and drains in detail, as of release 0.4

| Order | Files that are copied | The machine waits for them |
|---|---|---|
| 1 | Circuits and results that no staying machine has | Until `--notice` is up: 60 s, or 100 s in [the unit](../../deploy/bondchain-node.service) |
| 2 | Checkpoints, kept states and all other files that no staying machine has | Likewise |
| 3 | Files whose staying copies are damaged. To find them, one staying machine reads each file | Likewise |
| 4 | A second copy of each, in the same order | For at most 5 s after it has handed over its work |

While last copies are moving, drains, third copies and the repairs of runs that are not under way wait. So do the runs that have sites on that machine, even in the middle of handing them over. If those copies are short of time, the runs on all other machines under notice wait too. A slow receiver is replaced within seconds.
The reading goes at about 500 small files a second, so give a machine that holds over 25,000 files a longer notice.

A node with sites waits for a silent coordinator until its notice is up. One that has none, or is revoked, ends after 10 s of silence without moving its files, and logs the same.

A coordinator whose member does not serve takes up one of those places, and one that you declare `gone` even has the file removed from another. Look at `store status` before you wipe a coordinator.
Under `cluster up` each folder counts as a disk, so there `m0` does say it.

Even after a drain, a machine shows as `draining` in three cases: it is off; its old copies are the only ones in reach; or its folder is not formatted.
