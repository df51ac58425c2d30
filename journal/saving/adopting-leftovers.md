# A run adopts what another copy of the store has saved

## The problem
[Tags](harmless-backups.md) kept an old store from erasing what it did not know, but no store could use a file that it had not named. So each of two copies of a store lost a run when the other replaced its checkpoints:
[the backup](../bugs/backups/a-backup-strands-the-runs-under-way.md) after a restore, and [the newer store](../bugs/backups/an-older-store-erased-what-it-had-overtaken.md) after its undoing.

## The options
Only the last was built.

| Option | Verdict |
|---|---|
| Never erase another term's files | It mends only the undoing, and each change of leader would cost up to three checkpoints for good |
| A backup pins its checkpoints | It keeps the work only up to the backup, and a stopped cluster cannot commit the pin |
| Write each manifest to the disks too | It would have to be copied before each commit, and so slow every checkpoint and point |
| The leader reads the leftovers | It would have to fetch a whole state |
| **Names say what each file holds** | Chosen: `protocol/cluster/leftovers.py` and `protocol/leader/adoption.py`. Only the sites of a shard do not fit into a name, so its file keeper tells them |

## What we guessed wrong
- **"The name needs the arithmetic."** Two stores can move a run to one arithmetic at different gates, and can give one member's number to different shots. The name has a digest of all that, the *lineage*.
- **"Leftovers can go into `given_up`, and be taken back from there."** That would commit, and keep for good, files that nobody has read. They are now read first, and saved by the same `take_back` in one commit.
- **"Whatever is whole should be adopted."** Each crash can leave a whole checkpoint that was never confirmed, and adopting it ends the new attempt. So an attempt is ended only for a result, or on a sign of a newer store
  (`protocol/restoration.py`). A run without an attempt adopts anything. A plain copy from the middle of a term may so compute one interval again.
- **"A finished run must adopt too."** It need not, if readings and final states are never erased unasked.
- **"The history can say `taken_back`."** The audit rightly objected that the run had given nothing up. The event is `adopted`.
- **Dashes between the numbers of a name.** A file's size is what follows the last dash, so every copy arrived damaged.

## What it does not do
- Names from before there were lineages are never erased unasked. They do not say which arithmetic a result would have to name, so they are [adopted only at the owner's word](../bugs/backups/old-checkpoints-were-not-adopted.md).
- A run does not follow the other store into another arithmetic by itself. If its owner moves it at the same checkpoint, the lineages agree, and it adopts.
- The time that adopted work took is not in its names, so the run's own count leaves it out.

The first reproduction of the erased checkpoint goes by `saved_gate_index`, which a finished run does not have. So it reports the bug whenever its run is done before it looks, as happened on a fast host.
