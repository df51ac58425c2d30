# An old leftover goes only for a later one that stays in its place

## The problem
A leader erases at once only [what its own term has named](harmless-backups.md). So each change of leader left up to four checkpoints of each run, until a day after the job had ended.
In an hour of faults with 23 such changes, one run had 88. At the lab's size, three take 280 GiB.

The rule behind that protects a *shelved* store: one that was set aside while a copy of it serves, and that may be put back. It may name the very checkpoints that the copy has inherited.
A plain copy cannot know that it is one, so *any* change of leader may be such a swap. Hence no design can both bound the bytes and keep every file that a shelved store may name.
But that store does not need those very files. It needs to go on from at least as far, and it can [adopt](adopting-leftovers.md) any later checkpoint.

## The options
| Option | Verdict |
|---|---|
| Keep the latest four that the run has made up for (72e69654) | Taken back. Those four may all be torn. The work that made up for the others is the serving store's own, which it erases as soon as the run is cancelled |
| Move the surplus to the trash | Not built. The bytes would stay, for 30 days in place of one, and would push deleted results out of the trash |
| Let a coordinator that has followed the store without a break call all checkpoints its own | Not built. It does nothing for one coordinator, or after a loss of power, and it is one more way of recognising a backup |
| **Erase only what lies before the checkpoint that the term has inherited** | Chosen |

That checkpoint was the run's newest manifest, so it is whole, and all readings up to it are saved. An earlier term has named it, so it stays as a leftover whatever becomes of the run, and for just as long as the erased ones would have stayed.
The next term does the same with a later one. So a shelved store always finds its own checkpoint, or a later one.

Three more conditions cost nothing. The latest three leftovers always stay. The inherited checkpoint must have been seen whole in this term. And nothing goes early while there is a sign of a newer store.

At first it had to be whole at each sweep. In [fifty hours](../testing/fifty-hours.md) it lost a shard, and from then on nothing went: 48 folders that returning machines had brought back stayed, and were even copied.
They had all been due while it was whole, so erasing them later risks nothing more. With that, the same story keeps six.

## Torn checkpoints beyond the inherited one
No inherited checkpoint is later than those, so they all stayed, and fifty hours ended with 7 or 8 folders. They had two sources.

| Source | Change | What it gives by itself |
|---|---|---|
| The erasure of a checkpoint was not synced, so a power cut brought back shards of dropped ones. The simulated disk does so however late, and a real one only for some seconds | One `fsync` after the erasure | On 24 machines, sampled every 10 s: over six folders in 59 of 109 samples, and up to 59. Then never over five in 175 |
| Each leader that loses its attempt before it saves anything leaves one or two. Eight such leaders left eight | If over six lie at or beyond the inherited checkpoint, the leader keeps one of its own that is later than all, as a leftover | At most three of those eight stay. No sample of the fifty hours came near that limit |

That *stand-in* is the only checkpoint of its own that a leader does not erase, and P11 now says so. It takes the inherited one's place on the disks, so the room is the same.
We first thought of erasing whatever the previous term had dropped, which the ledger can tell. But another copy of the store may have adopted such a checkpoint, and those that were pending would still pile up.

## How it is checked
The simulator's observer lets a shelved store's file go only if a later, inherited checkpoint is whole on the disks, and from then on holds that one to the old rule in its place.
Scripted stories change the leader eight times and count the folders, and put a shelved store back after the copy has cancelled the run.

## What it does not do
- The jobs that a `store restore` has brought back keep all their leftovers, as before.
- Torn checkpoints stay until the run has got beyond them. The small checkpoints of a list's batches are not touched.
- A machine that comes back brings what it had, for the few seconds until the next sweep.
