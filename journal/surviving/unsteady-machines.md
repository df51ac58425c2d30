# A machine is judged by the time that it costs

## The problem
Release 0.3 judged each silence by itself. Scenes on real processes, with one of four workers affected, showed three faults of that.

- **A link that flaps was never noticed.** Each echo began the grace period again. With 8 s down and 1 s up, the run kept 9% of its speed, and status gave no warning.
- **A machine that kept crashing got sites at each boot,** since only a time-out made the leader avoid a node, and a silence did not. The run kept 34%.
- **A mended cut was waited for.** Each time-out doubled the run's patience, and the suspect was avoided for six patiences, even by a run that needed its memory. After a cut of 200 s, the simulated run stood still for 483 s more.

## The rule
Each node has one account (`protocol/cluster/outages.py`), which the health check charges with every wait for that node, whatever the cause, and with the work that is done again.

| Question | Answer | Why |
|---|---|---|
| How fast is it paid off? | 1/(2N) of a second each second, on N machines | The machine adds 1/N of the speed, so it is worth keeping only if it costs less. With the whole 1/N, one that crashed every 55 s sat on the line and kept coming back, as the moves are not charged |
| When is it put aside? | When it owes a grace period | One short silence must move no sites |
| For how long? | Until it has answered for three grace periods, and for long enough to pay off its *earlier* outages. At most 30 minutes | At the target's size one loss costs about 100 s, or five hours of payments. With eight losses an hour, counting the last outage would keep every repaired machine idle for the full 30 minutes |
| Who pays if several are silent? | Each a share | The leader may be the one that is cut off, or a rack has lost power |
| What if a run needs it? | A run stays on it if it needs its memory, and begins there if it has run out on the others | That alone ends the wait after a mended cut: the attempt is on both ends, and its links deliver by themselves |

The rule replaces the avoidance of stalled nodes, and the doubling of every wait that has a suspect. A run's patience still doubles for a task that is overdue, and when all nodes wait for nobody. That judges the run, which may be far slower than we think, and avoids no machine.

## The options for getting off a flapping machine
| Option | Verdict |
|---|---|
| Give the attempt up once the silences add up to a grace period | Not built. It throws away a checkpoint's interval, and breaks the promise that a node which is back in time costs no rollback |
| Move its sites while it answers | 59% with 8 s down and 1 s up. The layout was committed only as the second return ended, so it took three outages |
| **And commit that layout during the silence** | 74%. The orders wait for the node, and two outages suffice |

A large site may never cross in one return. So after six more grace periods of waiting for such a node, the attempt is given up all the same.

## What we guessed wrong
- **That a run should begin on such a machine whenever its estimate asks for the memory.** Seed 152 has a link that is cut for good, and a run that fits although the estimate says not. It began on both ends for ever. Now it must first have run out.
- **That such a machine should get no copies at all.** It may be the only place for a result's third copy, for which nobody waits. It is now only the last choice for those that are awaited.
- **That every restart of a node may be charged.** A harmful run then had its victims put aside, and took the other runs' nodes. A crash in a task clears the account, and is left to [the escalation](escalation.md).

## Measured
One trial each, on four cores of a busy host, with four workers of one thread, 64 qubits at bond 64, and about 65 s of faults. Every point equalled the reference's.

| Scene | 0.3 | Now |
|---|---|---|
| 8 s down, 1 s up | 9%, 10% | 74%, no restart |
| 6 s down, 2 s up | 22%, 19% | at least 65%, no restart. The run ended before the faults did |
| Loses power 8 s after each boot of 15 s | 34%, 34% | at least 69%, one restart. Likewise |

In the simulator, a run that needs both of two workers is done 2 s after a cut of 20, 45, 70, 100 or 200 s is mended. Before, that took 2, 111, 86, 56 and 483 s.

## Measured again
Later single trials of those scenes gave 52 to 55%, again as lower bounds, and groups were suspected. We could not repeat that: on a quiet host the same script gave 69% with 8 s down and 1 s up.
Its run has a fixed length, and counts as standing still once it has ended, so faster gates lower the figure. That is the likely cause, but the logs of those trials are gone.
`benchmarks/cluster/unsteady.py` has a run that outlasts the faults. Three trials at a7ebd2ff, with other benchmarks on the host's other cores:

| Scene | Speed left | Restarts |
|---|---|---|
| 8 s down, 1 s up | 71%, 59%, 62% | 0 |
| 6 s down, 2 s up | 79%, 68%, 71% | 0 |
| Loses power 8 s after each boot | 74%, 65%, 67% | 1 |

The first is near what the rule allows. Two outages take 17 s of the 65, and three workers have 87% of the speed, which leaves 64%. Only a rollback within the grace period could gain more. The calm speed, taken over 15 s, itself varied by 9%.

On real processes, a run that needs the memory of both of two workers went on 2.5 s after a cut of 200 s was mended (once, on a busy host). In two earlier tries the run fitted one worker after all, so the benchmark now checks that it stood still.

## What it does not do
- A silence of less than 2.5 s is no stall, and is not charged. On a crowded host, sound nodes are often that late.
- A new leader knows nothing of the accounts, so a flapping machine costs it two outages again.
