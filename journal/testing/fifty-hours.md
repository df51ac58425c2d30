# Fifty simulated hours, with a quickened calendar

## The problem
No test had met a timer of a day, or 400 losses in one run. But a simulated second on 96 machines takes 0.3 s of CPU time, nearly all for heartbeats, so 50 hours would take 15.

| Option | Verdict |
|---|---|
| Simulate every second | `--pace 1`. Not run |
| Skip the calm stretches | Every node would seem silent, unless each stored time moved too |
| Stretch all short periods | There are over 150, some of them inline or in rates |
| **Shorten the ten timers of half an hour and more, and the time between losses, by one factor** | Chosen. It is the last option in other units |

At the default pace of 60, the 50 hours are 3,000 s of heartbeats, with a loss every 7.5 s and a grace period of 3 s. So the counts of losses and restarts are true, and each long timer runs out.
But there are far fewer layers and checkpoints than in 50 real hours, and the trash's 30 days are not simulated. At a pace of 120 the run hardly got on.

## What it showed
`make fifty-hours`, once, in 38 minutes of CPU time. The leader changed in each of the first 12 hours. The run and 102 small jobs had the reference's bits.

| Hour | Losses | Restarts | Folders of checkpoints | Left over, in whole checkpoints | Known nodes; machines | Leader, MiB | Largest node, MiB |
|---|---|---|---|---|---|---|---|
| 15 | 119 | 111 | 11 | 1.8 | 113; 113 | 5.2 | 1.3 |
| 25 | 201 | 191 | 10 | 2.8 | 156; 156 | 7.4 | 1.6 |
| 35 | 279 | 266 | 10 | 3.3 | 194; 194 | 9.0 | 1.3 |
| 50 | 400 | 383 | 11 | 3.4 | 192; 256 | 9.0 | 1.3 |

The leader levels off once it forgets the nodes that have been silent for a day. Two faults were found in shorter trials, and mended:

- [Leftovers stayed for good](../saving/few-leftovers.md) once the inherited checkpoint had lost a shard.
- A lost machine's record kept the names of its last 256 files. With 8 machines and 400 losses, the leader ended with 2.0 MiB in place of 3.5.

## The check by folders is back
The check first counted folders at each sample. It failed, with 7 or 8 left over, and was loosened to bytes at the end, as in the table above. That was wrong: P11a counts checkpoints, and the system did not keep it.
[Two changes](../saving/few-leftovers.md#torn-checkpoints-beyond-the-inherited-one) mend that. With them and the first check, the same seed passed at fb891322, in one run of 400 losses and 388 restarts.
It had four folders left over at hour 5, and three at each later sample. The leader ended with 7.7 MiB, and all 103 jobs had the reference's bits.

## What still grows
A machine's name never leaves the ledger's lists, nor the leader's table until it restarts. That is a few KiB for each machine that is replaced under a new name, and each tick goes through them.
