# Fault tests that changed for taking back and for third copies

The designs are in [taking-back.md](../saving/taking-back.md) and [third-copies.md](../saving/third-copies.md). New faults and new tests need no entry.

| Test | Change | Reason |
|---|---|---|
| `test_renamed_machines.py`: the reboot of a renamed machine, and of a drained one; the expected failure about old copies | They asked that `machine gone` is refused and that the history has no `lost`. They now say the word, see the files given up, and ask that the very same files are saved again on two machines, with the run's old time of ending | The refusals are gone. The expected failure could not pass as it was written, since nobody can know what a machine holds while it is off |
| The same file: "the word for the last holder is taken once a repair is done", "the old names can be said gone once the new one is" | Removed | They tested only the order of those refusals. The stories above have their situations |
| `test_bad_files.py`: three stories with strangers | One more machine each, and all holders lack the file where both did | A result has three holders, and the stories need as many strangers as before. One of them also has a case with a damaged file now |
| `test_leading.py`: a failover with thousands of kept files | Four new results add 12 files, not 8 | Third copies. It still asks that no old file is copied |
| `test_stalls.py`: a new leader has no room for the circuit | It sets `THIRD_COPY_BYTES` to 0 | Or every coordinator may have the circuit, and the story has no pause |
| `test_saving.py`: work while the leader is paused | A new case has a bound of 5 s, below one pause of 6 s, and must warn. The case of 8 s keeps every check on `unsaved_s`, but need not warn | A bound of 8 s can be kept. Before this change, too, that case passed with only one of six seeds of the world, and any further draw changes the story. With one seed in eight, the check on `unsaved_s` itself fails, before and after. That fits [an open bug](../bugs/checkpoints/a-paused-leader-missed-unsaved-work.md) |
| `test_blame.py` | The exception is planted in `Review` | `replication.review` has become that class |
| The transcript "a run waits for as long as its checkpoint stays out of reach" | A grace period of 4 s, not 3 s. The expected lines are the same | A pause is told after 0.5 s, and 3 s left it exactly 0.5 s, so the first line came or not by chance |
| The end of each simulated seed, "two racks" | Three copies must be in at least two racks, as two must | Only two racks are promised. The end now also asks for third copies, and that nothing is left to take back |
| The simulator's researchers | One whose `resume` was refused asks again if the job comes back suspended. From seed 5·10¹⁸ on, some wait 30 s before they submit a failed job again | A failed job can now get its phase back |
| `tests/runtime/test_disk.py`: files that are being copied in; the expected failure about a copy that was broken off | They asked that such a file is not named damaged. They now ask that it gets its name back once it is whole | The leases are gone. `tests/faults/scenes/test_wrong_verdicts.py` has the whole story |
| The campaign's profile `false-losses` | Two new faults take three machines where the old ones, which stay, take two | Two no longer take every copy of a result |
| The audit's `gentle_faults_cost_no_rollback` | `taken_back` ends an attempt in an orderly way, as `lost` and `retired` do | It can only follow one of those. "Destroy both copies" needed no change, as it takes the file from every disk |
