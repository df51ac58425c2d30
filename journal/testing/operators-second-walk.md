# A second walk through the operator's guide

Somebody who wrote none of it followed [docs/operating.md](../../docs/operating.md) on real processes, after it had gained full ids, backups by keys, `DRAINED`, notice that moves files and the migration.
[The first walk](operators-walk.md) was before those. "One host" had SQLite and two machines. "Fixed" had three etcd coordinators and two to four compute machines, each with its own loopback address, folder and keys.
On such addresses the operator's commands use plain HTTP. A researcher's used HTTPS.

The jobs were a plain run, a series with a kept state, ladders, a tolerance and lists. Most steps had finished ones, and long ones that were running or suspended, with a checkpoint every second.
Results were compared with `bondchain reference` in every field but ids, timings and counts, and kept states were fetched. No value differed, and no command or log had a traceback.

| Step | Where | Mistakes | What happened |
|---|---|---|---|
| Back up under load, restore, go back to the newer store | Both | A restore while it runs. Submitting, and asking for forgotten jobs by short and full id | The first was refused, and no id meant another job. **The runs that were under way were stranded.** [Fixed in part](../bugs/backups/a-backup-strands-the-runs-under-way.md) |
| Undo a restore | Fixed | None: the backup was made "first", as the guide said | **A run that was 84% done could only begin again.** The guide is mended, with the same story |
| | Fixed | `cancel` and `delete` under the older store | The deleted job's result was gone for the newer store too. That is by design, and the guide now says so |
| Restore on only some coordinators | Fixed | The last is left out. Only the first is restored. Nodes are left running | The store waited, and said which disks differ |
| | Fixed | The first is left out | It waited, but offered `accept-loss`. The guide now says what to do |
| Put a store back with `cp` | Fixed | Under running nodes, after a drain and the revocation of a token and a machine | All three still held. Short ids of later jobs were skipped |
| | One host | A copy of a running store, laid over the folder. Only `store.sqlite` | The first served. The second was refused as damaged, and a restore mended it |
| Prune | Fixed | Under the older store, which had finished three jobs again | The newer store's results of those were erased. `verify` named them, and after `machine gone` they were computed again. The guide had put its stress on `--strays`, and is mended |
| Keep the backup's checkpoints with `cp -al` | One host | None | A series, a ladder and a list went on once the files were copied back |
| `resume --recompute` after a restore | Fixed | Somebody else's token | That was refused. A series, a ladder and a list then ended with the reference's bits |
| Drain, and wipe on seeing `DRAINED` | Fixed | The disk is not mounted, is renamed or is off. Two at once, and coordinators. Under an older store, with strays | Nothing was lost, for the newer store either |
| | One host | One machine of two | **It waited in silence.** [Fixed](../bugs/operating/a-hopeless-drain-said-nothing.md) |
| SIGTERM, and wipe | Fixed | Three machines at once. All that compute, together with the leader | Nothing was lost |
| `machine gone` | Fixed | Of every holder, wrongly. `prune --strays` then. Their folder is copied in, broken off half way, and again. They return | A suspended run fell to gate 0, and got its checkpoint back |
| Five coordinators to three | Fixed | One that left was not drained | Three voters, the token kept, and the run went on. The guide named the drain only after its steps, and is mended |
| From etcd to SQLite, with new keys | Fixed | Both in one step | All results were there, and the run went on |
| `accept-loss` | Fixed | Two of three disks are wiped. The coordinators are then restarted without waiting | All results were there, and the token was revoked |
| Upgrade from 24e3b521 | Both | None | Finished results were the same. Three half-done jobs paused, and went on with `--new-arithmetic`. The one that was compared had the bits of `reference --from-checkpoint` |
| Switch back | Both | The old release is first started on the new store | It called the store damaged, which the guide now explains. From the copies, the run ended with the old reference's bits |
| | One host | Only the store is restored, and later the newer one again | The old release erased only its own old checkpoints |

## Seen and left
None of these loses anything.

- For some seconds after a drained machine has stopped, `drain --wait` still calls it drained, and `machine gone` refuses it as answering.
- While a checkpoint is missing, status still has the line `saved ... on two machines`, beside the reason and the warning that say otherwise.
- A machine that was revoked in the middle of a run waited out its whole notice at SIGTERM.

Not walked: Slurm, guests, systemd, a change from SQLite to etcd, full disks, and states of more than a megabyte.
