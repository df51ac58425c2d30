# An old store does not rule on what it cannot see

## The problem
Two verdicts were given once, from what the leader saw at that moment: that a deleted job had no further work elsewhere, and that a machine's first folder was its disk.
A plain copy of the store sees the same in a good case as in a bad one, so it [erased a result](../bugs/backups/a-plain-copy-deleted-a-newer-result.md) and [drained mount points](../bugs/backups/an-older-store-drained-a-mount-point.md).

## Deleting
Only the last option was built.

| Option | Verdict |
|---|---|
| Refuse the deletion while two disks are away | It refuses plain use, and misses machines that the copy does not know |
| Write no tombstone then | The files would stay until a prune, even once the disks are back. It misses those machines too |
| Judge each file by itself | The circuit and the first points of a series are no further work, but the newer result needs them |
| **The tombstone says how far each run had got, and the job is judged as a whole** | Chosen: `protocol/cluster/tombstones.py`. Each leader erases the job once all but one of the disks have shown nothing further. A disk that turns up later is still held against it |

## Draining
| Option | Verdict |
|---|---|
| Ask for the operator's word for each machine that the store first saw blank | That is every machine |
| Do so only after `store restore` | It misses plain copies |
| Have the other disks remember each machine's mark | Those that knew the machine may be the very ones that are not mounted |
| **The machine notes its folder's mark outside that folder** | Chosen: `runtime/folder_note.py`. It is the one witness that is always there when its machine is drained |

We first meant to write the note once the ledger had the mark. But that commit may be the submission of a job that is done a moment later, so the file keeper notes its first folder by itself.
There is a note for each store, or a cluster that is begun afresh with the same keys would doubt all its disks.

## What it costs, and what is left
- A tombstone of a ladder or an unfinished job takes about 30 bytes for each run. While two disks are away, such a job's files wait as strays, unless [the machines' notes](progress-notes.md) show that the store is the newest.
- A copy cannot wait for machines that it has never heard of. Their files are safe, but the other disks lose the job's circuit.
- A machine that cannot write its note logs that, and has only the earlier protection. A mount point that has served for a day was taken for a new disk. [Both now need the operator's word](../bugs/operating/a-mount-point-passed-for-a-new-disk.md).
- [The first was narrowed later](../bugs/backups/a-deletion-did-not-wait-for-newer-machines.md). Waiting for each machine in the cluster's file was at first not built: two that never start would keep every deleted ladder on the disks. Without the rule of a day, two replaced disks would do the same.
