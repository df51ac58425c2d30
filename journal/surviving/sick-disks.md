# A sick disk may delay saving, but must not cost the state

Two rules were missing. Nothing noticed [a disk that hangs only for writes](../bugs/disks/a-hung-disk-stopped-all-saving.md). And leaving a machine was taken to be always safe, although [the others may not hold its sites](../bugs/disks/a-full-disk-restarted-a-run-for-ever.md).
The simulator had missed both: its hung disks also failed reads, and its seeds with tight memory healed every disk. The seeds from 9550000000000000000 now have both faults.

## Telling a hung disk from a slow one

| Option | Verdict |
|---|---|
| Time whole writes | No. A copy's write waits for its sender |
| Count every call as a sync | No. A disk is then slow after 2 s, and a leader hands over for that. Busy hosts have such hiccups |
| Report a stalled call as a disk's error | No. A slow disk would be called failing, and be shunned for 30 s after it had answered |
| **Time each call, and hold it against the disk only until it returns** | Chosen. The limit is 12 s, and a second for each 5 MB under way. It starts again whenever a file has been synced, and a pause of the process does not count |

With that limit, a run saved its final state 22 s after the fault, and a submission was confirmed 20 s after its leader's disk froze. Each checkpoint that is dropped doubles the time allowed, so very slow disks still get one.
Removing a folder and syncing a whole file system are not timed, since nothing bounds their work on a sound disk.

## When is a machine's memory needed?

| Option | Verdict |
|---|---|
| The scheduler's rule, that sites take 40% of the memory | No. A reading of small sites takes four to six times the state |
| The state at its cap | No. With a generous cap, a small run would never leave a dead disk |
| **The present state, times its footprint** | Chosen. A run keeps a machine if it would else fill 80% of the others, and takes one back at 100%, so that it does not go to and fro. One that has run out of memory keeps all |

Gates need less than a reading. So while no reading is within the horizon, a run whose gates fit the others even at its cap leaves the sick machine, and saves. It returns for the reading.
The footprint is an upper estimate, so it [cannot justify an endless wait](../bugs/disks/a-full-disk-restarted-a-run-for-ever.md) for a disk.

Only the chosen options were built. A needed machine's files have since been [saved through other disks](saving-elsewhere.md).
