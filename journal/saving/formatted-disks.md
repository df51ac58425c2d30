# A disk is formatted once, and tokens wait for such disks

## The problem

Three bugs of release 0.3 stayed open because two different situations showed the leader the same input.

| These look alike | What went wrong |
|---|---|
| A new machine, and a newer machine without its disk under an old store | [The mount point was called drained](../bugs/operating/a-late-note-let-a-mount-point-be-drained.md) |
| A restart, and a snapshot of the coordinator's host | [A revoked token reached runs](../bugs/security/a-revoked-token-returned-while-machines-were-off.md) |
| A disk that knows of no revocation, and a mount point | [A revoked token made a lasting one](../bugs/security/bare-mount-points-vouched-for-an-old-store.md) |

Each earlier fix had added a sign: a note of the folder on each machine, the job at which a folder was first seen, a day after which it passed for a disk, and a stamp that showed a copy. Each sign could be lost too.

## The decision

The operator says once that a folder is a disk, and the word is kept on that disk, where an unmounted one takes it along. Every start is treated as a snapshot. All four signs are deleted.

- Only a formatted folder is drained, noted in the ledger, or given the store's mark.
- A folder of 0.2 or 0.3 with the store's mark counts as formatted. That is sound only because no unformatted folder gets that mark any more. Folders from before 0.2 have no marks, so the migration notes their last job.
- Tokens wait until most machines are heard from folders that the ledger knows. A new disk takes the old one's place in the ledger at once, but never during that wait.

## Options

| Question | Option | Verdict |
|---|---|---|
| An unformatted folder | Is not used at all | Simplest, and the stand-ins could go. But with two machines an empty disk would stop all saving until somebody came, which breaks P45, and a cluster that is set up as for 0.3 would run nothing. Not built |
| | Takes copies, but only beside a formatted folder while one can take them | Chosen. It is the old rule for unexpected folders, with a fact in place of the guess |
| A new, formatted disk during the wait | Counts as heard | One host formats its own folders, so a whole `machines` folder that is late would end the wait. It also remembers nothing |
| | Never counts | With two machines, one empty disk would lock all researchers out until the operator came |
| | Breaks a tie | Chosen. Of two machines, the other one was the only witness anyway |
| A token during the wait | Gets nothing | A run whose machines are off must still report its progress |
| | Gets its own runs' progress | Chosen. The fields are listed by name, so a new one is withheld by default. The status is marked stale, so clients of 0.3 too keep asking, and fetch no values |

## Wrong guesses

- A folder with runs and no mark at all was first taken for one from before 0.2. But a fetched file is announced at once, and a mark only by the next scan, so a blank folder can look like that for a moment. The migration now says which jobs can be so old.
- An order to write the store's mark was thought to be harmless. The generated test in `tests/simulation/files/test_formatting.py` failed in 2 of its 12 seeds: the disk was unmounted under a running node, after the leader had judged it and before the mark was written. The order now names a file that must still be there.

## What it costs

One command for each new disk. A report carries up to three names of marks. After a start with most machines off, researchers get only their progress. Machines that have left for good must be declared gone, or they count among those that are awaited.
A folder of 0.3 that has never held a run is not marked, since nothing tells it from a mount point. Its tokens count, as the old ledger knows it, but it needs the command before a drain.
A mount point that 0.3 had already filled with copies, and given the store's mark, passes for a disk.

## A disk that goes just before the end of its drain
At first only the leader looked for the mark, in the machine's last list. One of the generated sequences unmounted an empty disk and drained it within a second, before the next scan, and `DRAINED` was written on the bare mount point.
The task that writes the file scans the folder anyway, so it now wants the mark in that scan. The test is `test_a_disk_that_is_unmounted_just_before_its_drain_ends_leaves_no_word_on_the_mount_point`.
