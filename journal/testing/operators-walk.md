# A walk through the operator's guide, with mistakes

Somebody who wrote none of the fixes for saved data followed [docs/operating.md](../../docs/operating.md) on real processes: three coordinators with etcd, and two or three
compute machines. Each had its own loopback address, folder and keys. There was no systemd, and the API was plain HTTP. A disk was "unmounted" by renaming its folder.
After each step the results were compared with those from before and the kept states fetched, and where a step could cost files, those on all disks were listed.

| Step | Mistakes | What happened |
|---|---|---|
| Start | No coordinator's disk is mounted. Each is then mounted and restarted in turn | **The store was erased.** [Fixed](../bugs/store/a-restart-erased-the-real-store.md) |
| Back up and restore etcd | None | The guide had no steps for it, and now has. No file was deleted, no id was given out again, and status said that the store is behind |
| | The newer store is put back on only two coordinators | **Members of two stores were started together.** Fixed with the first |
| | The backup is made while etcd runs | **The members differed, and confirmed commits were lost.** [Fixed](../bugs/store/a-live-backup-made-the-members-differ.md) |
| | One member's backup is put on all three | They waited, for `the disks of .` They now say why |
| | Only one member's backup is left | `accept-loss` went on from it. After `machine gone`, the run that it knew as active gave the same value again |
| New keys | Together with putting the newer store back | All results were there |
| Replace a node's disk | A wrong name. `machine gone` of a machine that answers, and of the wrong one | Each was refused. Nothing was lost, with a drain or without |
| Replace a coordinator's disk | `accept-loss` for no reason. Another member's folder is copied to it | The first was refused. The member took a fresh copy |
| Accept a loss | Too few are running. `--gone` is left out, or names too many | Each was refused with the way on. Only the run that the last log lacked was forgotten, and its files and its id stayed untouched |
| | A lost disk returns | It stays out until it is moved away, and says so |
| Revoke, and undo it | Every machine | No file was lost, but **the nodes took no more orders.** [Fixed](../bugs/disks/revoking-every-coordinator-could-not-be-undone.md) |
| Upgrade from b0c0a14, with finished, begun and waiting jobs of six kinds | None | Finished ones were served, and the others paused and said what to do. No file was deleted |
| | One coordinator at a time, and a new node under an old leader | No file was deleted. The old leader had the new node compute the waiting jobs, from the old compiler's programs |
| | The old release is started again, without the copies | It went on with its begun run, and the new one then took the cluster back |

Not walked: a coordinator at a new address, five coordinators, Slurm, and a disk that is mounted under a running member.

## What deletes or overwrites

This list was made by reading. Those marked * were also attacked in the walk or in the simulator.

| What goes | Where | On whose word |
|---|---|---|
| A job's keys and folders | `erase` in `protocol/drafts.py`; `dead_folders` in `protocol/cluster/scrubbing.py` | Its owner's. Or it was never confirmed, and nothing of it is spared |
| A checkpoint* | `protocol/run/checkpoints.py`, `begun_batches.py`; `Draft.end` | A newer one, the result, or a cancellation |
| The state of a ladder's other rungs | `JobDraft.end_runs`, `_go_back` | The owner's extension is done, or is cancelled |
| Files that a dead attempt never saved* | `dead_folders`, held back by `protocol/cluster/lineage.py` | None is needed. [One second is open](../bugs/disks/a-backup-of-the-last-second.md) |
| The record of a lost file* | `protocol/cluster/losses.py` | Wrong bytes in every copy, or `machine gone` of every holder |
| A damaged or unreadable copy | `_has_served` in `scrubbing.py`; `runtime/disk.py` | It has been replaced |
| Half-written files, uploads, a guest's scratch folder, a run's empty folders | `runtime/disk.py`, `service/`, `launch/` | Nothing in them was confirmed |
| Old events of a history | `protocol/drafts.py`, `leader/upkeep.py` | The limits in docs/api.md |
| An etcd member's disk* | `erase_disk` in `runtime/store/etcd/process.py` | The others hold all that it does, or `accept-loss` |
| The end of etcd's log, and its database* | `leave_only_voter` in `runtime/store/etcd/log.py` | `accept-loss` |
| The census, and all tokens | `runtime/store/sqlite.py`, `etcd/store.py` | A change of release; `accept-loss` |
| `--out` | `system/files.py` | The user names it, and it is replaced whole |
