# Trying to break the trash, formatted disks and the tokens' wait

A model that wrote none of them tried these on real processes, with the commands of the manual, on three cores of a busy host. So the times say only which is sooner.
"Six jobs" are a plain run with a kept state, a ladder, a tolerance, a list, a sweep and shots. Each result was compared, field by field, with the one from before.

No result was lost or changed, and no value reached a waiting token. Three faults were found and fixed:
[the wait was hidden from the operator](../bugs/operating/the-tokens-wait-was-hidden-from-the-operator.md), [`format` changed a folder's mode](../bugs/operating/format-closed-a-folder-that-was-named-by-mistake.md),
and [a stopped folder did not look in its trash](../bugs/backups/a-stopped-folder-did-not-look-in-its-trash.md). The manual's last step of undoing a deletion also revoked all tokens, as it lacked `--keep-tokens`.

## The trash

| What was done | What happened |
|---|---|
| One host: six jobs deleted, the cluster shrunk from four machines to one, the backup restored and undone | All six came back, and went to the trash again |
| Five fixed machines: six jobs deleted while two were off. The backup restored with three bare mount points, which were then mounted | No mount point was drained or ended the wait, not even after `machine serve`. All six came back |
| The same, with two pairs of disks swapped | All six came back, and tokens did not wait |
| All processes killed 12 times in the middle of a move to or from the trash, with 2,421 files on each of three disks | No file was missing, and `verify` passed |
| The only trash lay on drained disks | The files came back and were copied to serving machines |
| Ten kept states of 11 MiB deleted in turn on a tmpfs of 96 MiB, which another program then filled | Every job finished. Each disk erased its oldest first, there was room again within 4 s, and the last deletion could still be undone |
| A backup from while a ladder ran, restored after the ladder had finished and been deleted | It adopted its result from the trash |
| `run --dir`, deleted, restored, and repeated | It gave its result without computing |

Those trials came before [the guards of a deletion were removed](../saving/trash.md#the-guards-are-gone). Two came after. In both, a plain copy of the store deleted a ladder that the newer store had extended, while all three workers were off.

| Who deleted it | What happened |
|---|---|
| Today's code | The coordinator's own disk showed the extension, so nothing moved. The newer store had its whole result |
| 0.3, which kept the files as strays | The upgrade moved them to the trash, as the changelog says. The newer store took its whole result back, which it could not have done 30 days later |

A drained disk keeps its file `DRAINED` while it takes files back from its trash, though they may then be nowhere else. `machine list` says `draining` until they are copied. Whoever wipes the disk meanwhile loses what its trash held, as the file says.

## The tokens' wait

Three coordinators of etcd were put back to before an operator's token was revoked, with four workers off. For 70 s that token asked each coordinator for every path that can be read, with and without `stale`.
The workers were off, then on bare mount points; a coordinator restarted, the quorum was lost, and two new machines joined. The token got only the progress of its own run. It got 401 once one disk was mounted.

Seconds from a restart or a kill until the first answer, for the operator's key and then for a token. Each is one try, and a range is two.

| | Today | 0.3 |
|---|---|---|
| SQLite, the coordinator restarts | 0.9 to 1.0, and the same | 1.3 to 1.7, and the same |
| SQLite, all restart | 1.1, 1.1 | 1.4, 1.4 |
| SQLite, it restarts while one of three workers is off | 4.0, 4.0 | 3.9, 3.9 |
| etcd, the leader restarts | 0.9 to 1.1, and 0.05 more | 1.1 to 1.2, and the same |
| etcd, all restart | 11.1, 11.1 | 8.8, 8.8 |
| etcd, a leader dies while two of three workers are off | 1.0, 1.0 | 1.0, 1.1 |

So a token waits no longer than the key while most machines are up. With three of four workers off for good, it waited until two were declared gone.

Three of five workers were drained and removed, and nobody said `machine gone`. At the next restart tokens waited, where 0.3 served them.
That stays: an old store may call a machine drained that has served since, and has heard of a revocation. The manual's drain now ends with that command, and `store status` says what is awaited.

## What 0.3 has stored

The fixed cluster was made and opened twice: with local readings, and again with frequent checkpoints too. The table has the second time.

| Made by 1ff255f4 | Opened today |
|---|---|
| Three coordinators of etcd and two workers, killed. Eight finished jobs: the six, and two ladders with series and kept states | Every field of every result was the same, each command found its job, all five folders were formatted, and a revoked token stayed so |
| Six half-done jobs in that cluster: a plain run, a series, a ladder, a list, shots, and a run from a saved state | Each asked only for `--new-arithmetic`, went on from its saved work, and ended with the values of `reference --exact-readout` |
| Its kept states and ladders, used again | An extended ladder was traversed at its new cap too, and so was a stage `--after` an old series. A worker with files of 0.3 was drained |
| 17 folders of `run --dir`, and a cluster on one host with six finished and six begun jobs | They are now archives, for `test_run_folders.py` and `test_cluster_of_0_3.py` |

A killed run of 0.3 often has more on its disk than its store has confirmed. Today's code adopts that, and finished one series and one rung so, without computing. The archive's maker removes such files, so that the tests have something to compute.
