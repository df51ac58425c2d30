# The trash

**The problem.** An old copy of the store can be given a `delete` for a job that a newer store has finished. If no machine in reach has seen the newer store, [every byte is as in a cluster that was never put back](../bugs/backups/a-deletion-did-not-wait-for-newer-machines.md).
Tombstones, notes and the cluster's file each narrowed that case, and no rule could end it: the same input must free the room in one history, and keep the files in the other.

**The decision.** Do both. A deletion renames the run's folder into `trash/`, which counts as free room. Any store that has the job takes it back. A wrong deletion then costs nothing, unless 30 days pass or the room is needed.

Some of these choices [have since been replaced](what-the-trash-gives-way-for.md).

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who finds what to take back? | The file keeper lists the jobs in its trash, and the leader names those that its ledger has. The machine's list is not complete until they are back, so drains, verdicts of loss and fetches of a result wait with no rule of their own | The leader asks for the files that it misses. A backup from the middle of a run does not know the names of the result, and an order for files that are lost for good would never end |
| What comes back? | All runs of the job. The disk is then as if nothing had been deleted, and adoption does the rest | Only named files, for the same reason |
| What is recorded? | Only the entry's name: a serial, a date and a size. One rename is the whole move | An index, which a crash could leave at odds with the folders |
| Which is oldest? | The serial says. The date counts only once it has said "30 days" for a day of running, and is never earlier than the folder's own | The date alone. A clock that jumps ahead would empty every trash at once |
| When does it give way? | Before each 4 MiB that is written and once a second, to keep the room that is ample. Also for inodes. After a refused write, by 1 MiB and then four times as much at each try | Only at a scan, which comes every 100 s on a disk with 100,000 files. Only after a refusal, which would leave a store on that disk nothing |
| What goes before it? | The older checkpoint of a running job, and leftovers that it has made up for. The leader thins as soon as twice the newest checkpoints would not fit | Thinning when the write fails. By then the node would have to wait for a commit |
| Does a drain copy it? | No. The file `DRAINED` says so, and entries can be copied by hand | It would make a drain wait for files that the serving store has deleted |
| Does `store prune` use it? | No. It is the operator's word that no other store will serve, and is given to gain room | |

## The guards are gone

At first the trash stood behind the guards of release 0.3: tombstones that said how far each run had got, [a note of the last commit on each machine](progress-notes.md), and a wait for the disks that could show more.
They kept a deleted job as strays on any doubt, and doubts arise in clusters that were never put back. Seeds 1000000000002203 and 6000000000000000024 failed so at d9bfca13: a leader was lost with the last reading written, and the job was cancelled and deleted.
That was also most of the failing seeds of [release 0.3](../testing/last-checks-of-0.3.md#the-seeds).

| Option | Verdict |
|---|---|
| Drop only the rule that spares an unsaved result | 20 lines fewer, and it is the rule that those two seeds met. But a missing note, or any swap of stores, would still keep a deleted job until a prune |
| Drop all of them (5a330d4a) | 459 lines fewer, and the seeds that swap stores pass. But `test_a_full_disk_that_is_ahead_can_still_be_freed` does not: a full disk keeps no trash, so a result that was plainly a newer store's was lost |
| **Decide once, from what is in sight** | Chosen. A job gets no tombstone if it has adopted another store's work, or a disk in reach has further work with numbers that this store never gave (`Tidier.is_further_elsewhere`). A store that was never put back shows neither. Nothing waits, and no machine writes two sectors after each commit |

The price: a newer store's work that only notes or a late disk would have shown stayed until a prune. It now stays for 30 days, or until room is short, as P73a says of any deletion.
With that design, at 055a095a, 2,953 seeds outside the suite passed, of 19 families. 678 of them swap stores. A seed can still fail if a store that was put back finds work that the other never confirmed: the job then stays, and the check is stricter.
A tombstone says nothing more, since [nothing replaces a backup from before release 0.2](migration.md#since-04-no-way-back-through-todays-code).

## What it does not do

- **There is no `undelete`.** The store forgets a deleted job, since deleting must also free the store and the key. So undoing needs a store that has the job. A command would need the job's entries in a file beside its runs, which is a new stored format.
- Pretended machines that share a disk each erase only their own trash. A writer that has emptied its own relies on the others, which look once a second.
- A new leader is told of each job in each trash, at 10,000 a second. Until then the machine's list is not complete.

## Wrong guesses

The first inventories named the trashed jobs among their files, as `trash/JOB`. The leader rightly dropped each such report as out of bounds, and the first seeds with swapped stores stuck. They have a field of their own now.
