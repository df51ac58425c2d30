# What the trash gives way for

**The problem.** [The trash](trash.md) replaced the guards against an operator's mistakes, and then emptied itself on disks with ample room: for a missing `fallocate`, for one `EIO`, for a count of -1, and before a restored store had said what it has.
Eight places erased from it, on four kinds of evidence, and most went on until their symptom ended. Pruning passed it by.

**The decision.** `runtime/disk_room.py` alone reads a file system's counts. `Trash` alone erases, for a plausible count or a refusal, and only what the process knows the store not to want.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does a process know what the store has? | A leader asks its ledger. A node has a flag in its orders: its machine has listed all, and no machine is taking anything back. That lasts 3 s. A coordinator without a leader reads its own store, and erases only if that is refused room | Only the file keeper erases: it hears of no other node's refusal. A file or a date in the trash: it needs room, and outlasts a restore. A lock on the folder: NFS keeps it on one host |
| Which counts are believed? | Those between 0 and their total. A 0 only if a trial write fails too | A trial at every shortage, to see the count move. ZFS and Lustre show a write late, so their trash would never make room ahead |
| When does erasing for a count stop? | Once the sizes that went cover what lacked, or at once if the count has not moved. It then waits until the count moves | Until the count is good. Under a snapshot that takes the whole trash |
| Who erases on a shared file system? | For a count, each machine its own part of the oldest entries of all. For a refusal, the refused process, from any of them | Any process from any trash, also for counts. A machine that is off has not been told what a restored store wants |
| Which is oldest across disks? | The serial is the time in microseconds, and above the last one | The date in seconds, since scripts delete several jobs in one. Renumbering a copied trash, which cannot be told from one's own |
| How do pruned files stay in the trash, when the store has their job? | The entry has the term's tag, and the ledger lists the terms that have pruned | The date of the last restore, which a plain copy does not change. Taking back only files that the ledger names, since a run adopts files that it does not name |
| Do overtaken checkpoints go there? | No. The checkpoint that makes up for them is spared instead | They go on disks that keep no trash, and would push out older deletions |

With eight machines on one file system and 55% of the room needed, the trash kept 19 of 44 MiB before, with a part of the oldest deletion and not all of the newest. It now keeps 20.3 MiB, with none of the oldest and all of the newest.

## What it does not do

- A refusal is believed for as long as it lasts. No count shows what erasing gains under a quota, so a shard that can never fit still costs the whole trash. An upload does so only if what is left of it would fit, and its copies would not.
- After a refusal, a node may erase from the trash of a machine that is off, and shares its file system, a job that a restored store has.
- A job that is copied into a trash by hand may go before the next scan, if that disk is short of room.
- A deletion under a backup still sends the newer store's work to the trash, if no disk in reach shows it.

## Wrong guesses

The mark of `bondchain format` was first recognised by its digest, worked out at import. The simulator has a hash of its own, so no drain ended there. Its size tells as much.
