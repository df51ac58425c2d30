# A blank store gave out old ids

**How it showed.** A coordinator started once without its folder. It gave out `r1` again, `result r1` was another circuit's answer, and deleting it removed the real one.

**Found by.** The outside review of b0c0a14.

**Cause.** Nothing tied the data folders to a store.

**Fix.** A store has a random id, and data folders are marked with it (`protocol/cluster/disks.py`). A folder with another store's mark is not used. One with no mark,
as of an earlier release, is used, and is marked only once the store knows all its runs, so a blank store cannot lock the real one out. No id is given out
at or below one that a machine lists, and a new leader waits up to 5 s for the machines' first lists before it gives one out.

A mark is a file's *name*, so a flipped bit in it changes nothing.

**Tests.** `tests/launch/test_data_folders.py`.

**Cost.** Formats: the key `ledger/store`, and the folder `identity` on each disk; earlier releases ignore both. Protocol: `FileOrders.marks`. A submission to a leader that has just begun waits for one more round trip.

**Two further cases.** A blank store confirmed runs on its own mount point and on a machine that had never held a run, and so had no mark. And it did not wait for a
folder that took over 5 s to list, as one with many runs does. A store that has never had a run now waits up to 120 s for every machine that answers, and refuses
submissions if any folder is another store's. Tests: "never held a run", "slow to list".

A damaged mark used to stay for ever. It is written again, and then removed: `test_a_damaged_mark_is_written_again_and_then_removed`.

**With every marked folder away** a blank store still gave out `r1`, and a backup of the store the ids of later runs. A coordinator now notes the last id in a third place,
the file `last-job` beside its keys (`runtime/store/last_job.py`). No id up to that one is given out, and a blank store that sees only blank folders refuses submissions,
since the real disks would hide them. Under systemd the keys are read-only, so the unit names a folder under `/var/cache`. Tests: "while every marked folder is away", "nor does a backup".
It costs one more sync for each commit of submissions. If that file is gone as well, nothing at all is left of the cluster but its keys, as in a new one.

With `BONDCHAIN_NOTES` set in a shell, every cluster in a folder of its own shared that one file, so the second `run --dir` was refused as a blank store.
Such clusters now keep it beside their keys: `test_a_new_folder_is_not_refused_for_the_notes_of_another_cluster`.

Any `machine` command, or revoking a token, wrote the noted id into a blank store. It then no longer looked blank, and confirmed runs on the mount points.
Only a submission does that now: `test_a_word_about_a_machine_does_not_make_a_blank_store_confirm_runs`.

## The ending

[Tags](../../saving/harmless-backups.md) have replaced all of the above. A blank store gives new full ids, whatever it knows. `last-job` is now only a flag (`runtime/store/founded.py`). The test is `test_a_blank_store_beside_full_disks_deletes_nothing_and_gives_out_no_id_again`, in `tests/simulation/files/test_restored_store.py`.
