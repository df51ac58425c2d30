# Each machine notes the store's last commit

This is the design of release 0.3. [The trash has replaced it](trash.md#the-guards-are-gone).

## The problem
A crash can leave a result written and unsaved. A plain copy of the store from the middle of that attempt sees the very same files, though the newer store has confirmed them.
If the job is deleted, the first must go and the second must stay. We had [erased both](../bugs/backups/a-plain-copy-deleted-a-newer-result.md), and then [kept both](../bugs/backups/a-power-cut-kept-a-deleted-sweep.md).

## Options
Only the last was built.

| Option | Verdict |
|---|---|
| Let such strays expire | The loss comes back, only later |
| Cover the batches that the store has dealt | It does nothing for a final point, and loses a list whose last batches were dealt before the copy |
| Commit the intent to read the result | A copy from during the reading is still in doubt, and readings can take hours |
| The coordinator notes its last commit outside the store | A snapshot of its host takes the note back too |
| **Each machine notes the last commit that it has heard of** | Chosen: `protocol/cluster/progress_notes.py`. The machines that hold the result are the ones that can testify |

We first meant to keep a newer store's note for good. All later jobs would then have been in doubt too. So the note is overwritten, and keeps only the number of the last job that two stores have shared.
A missing note proves nothing, as after an upgrade. It puts in doubt the jobs up to the last of which that disk has work.

## What it costs, and what is left
- One sector is overwritten on each machine, at most once for each order. Nothing waits for it, and no message is added.
- So a commit is confirmed up to 0.4 s before it is noted. A copy that lacks only commits which no machine lived to note passes for the newest store. So does one that is put back with all machines' notes. So [notes alone no longer erase a result](../bugs/backups/a-copy-passed-for-the-newest-store.md).
- A job that is in doubt still stays until a prune, if a crash has left it an unsaved result.
