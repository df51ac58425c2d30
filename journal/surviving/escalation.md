# One table says what follows from a lost attempt

[The guide](../../docs/operating/troubleshooting.md#runs-that-do-harm) has the rules, and `protocol/run/escalation.py` the table.

## The problem

The [earlier rules](blame.md) had two endings: fail the run, or try it for ever. Weak evidence fits neither, so each bug got one more condition, and 35 stories in `journal/bugs/` came of it.
Four were still open. The decisions were spread over a class that read the roster and set timers as it went, and the scheduler had a second allocator for quarantined runs.

## The design

- **A third ending.** A run that is *set aside* gets only idle nodes, at doubling intervals. A wrong verdict then costs time and not the run. Whoever waits is told, so it must still not happen to a run that finished before.
- **A level and a count** are stored. The table gives the level for each kind of failure. Three flags on failures became kinds.
- **`judge` is pure.** The tracker gathers what the cluster could still offer in one place, where eight methods listed machines.
- **One allotment.** Each *party* reserves the least that it needs, and the ordinary allotment deals out the rest, one party to a node.

| Option | Verdict |
|---|---|
| One level and count for a whole job | Argued, not built. Ground is gained in layers, which belong to a run. And one heavy shot would have a thousand light ones spread over all nodes. Only being kept apart is the job's |
| Progress takes the level back to the start | Argued, not built. A run that kills a node every hundred layers would cost others a restart each time. Progress resets the count, and the level only after a quarantine |
| Set aside whatever keeps losing attempts | Argued, not built. It is by far the shortest. But a waiting `bondchain.run` would raise for sick machines, absent ones or other programs' memory, through all of which it finished before |
| Treat all kills by the kernel alike | Argued, not built. It saves about 25 lines. But then either [a harmful run waits for a dead machine](../bugs/memory-and-blame/harmful-run-waits-for-a-dead-machine.md), or [a large one does not wait for a rebooting one](../bugs/memory-and-blame/verdict-before-all-machines-were-tried.md) |
| Set aside only where the old rules failed a run on weak evidence, or never ended | **Chosen** |

## What was measured

The same seeds, before and after. No seed broke a promise either time, and the observer now takes a healthy run that is set aside for a breach.

| Seeds | Runs done | Restarts | Suspensions | Harmful runs failed | Set aside |
|---|---|---|---|---|---|
| 150 from 3200000 | 251, 251 | 245, 243 | 12, 12 | 16, 11 | 0, 5 |
| 50 of shots, from 500000000003200000 | 70, 70 | 57, 56 | 7, 6 | 3, 3 | 0, 0 |
| 60 with full nodes, from 7000000000003200000 | 98, 98 | 660, 691 | 30, 22 | 29, 23 | 0, 8 |

Each open bug needed a change of its own: the third ending for [brief shortages](../bugs/shortages/many-brief-shortages-fail-a-run.md), parties for [heavy shots](../bugs/shortages/shots-set-apart-kill-shared-nodes.md),
reserving slow nodes for [the slow machine](../bugs/shortages/a-slow-machine-passed-for-an-absent-one.md), and trying sick machines in turn for [two crashing runs](../bugs/verdicts/two-crashing-runs-were-never-failed.md).

## Wrong guesses

**That it would save 350 lines. It saved none.** The three files on blame had 773 lines and 57 `if` statements, and have 772 and 57. The scheduler went from 252 lines to 288.
The guess took setting aside for harmless, so that careful verdicts would be needless. But it ends a wait with an error, so every condition that spared a healthy run is still needed, and the third ending comes on top.
A first form with all shortages in one function had 29 lines fewer, and was harder to follow. To cut much more, a waiting caller would have to be given up on sooner.

**That moving a suspect costs others nothing.** At first a run that raised went to the other of two nodes after every attempt. The other runs were granted the node that it had left, but its last report still named the suspect.
So they had no node for a moment, and were suspended three times. A scene on real processes caught that, and the simulator had not. A run now stays where it is until its new node is free (`protocol/run/eligibility.py`).

**That the count alone could decide when kills call for more nodes.** A run that creeps up to its harmful gate gains ground each time, and killed ten nodes first. Five kills at the very same gate now do too.

**That gaining ground should also shorten the rest between tries.** For the same reason, the intervals then did not double. Only getting past the trouble ends them now.

## When checkpoints came sooner after a loss

Six scenes failed once these rules met the checkpoints that follow the rate of losses.

| What was seen | Cause | Now |
|---|---|---|
| A run that fits was failed as too large (two scenes) | After a loss, old values were retained every 2 layers instead of every 256. They take up to 5% of a node, and the run lacked 0.5 to 2.4% | A run that has run out of memory retains nothing |
| A hanging run had no verdict after 15 attempts | A checkpoint before the hang halved the patience again, and only a hang at the longest patience counts | Only a checkpoint beyond the failed layer does |
| A run that failed at one gate was not set aside after 20 attempts | In one attempt the slowest site happened to be a layer further, which reset the count | Failing at the very same gate gains no ground |
| A bystander of two harmful runs had a fourth attempt | It was hurried towards checkpoints although its owner had fixed their interval, and was still under way when a harmful run took the last node | Losses hurry only a run whose interval follows them |
| A drain under a backup never ended, and gave no reason | The backup's checkpoint was missing. The scene had passed because a power cut happened to undo its deletion | The drain says why it waits, and the scene leaves nothing to chance |

## What it does not do

- The two restarts that a harmful run may cost others add up over several harmful runs.
- A run that crashes at one gate on the only machine at work is tried every 16 s for as long as a second machine is off, since that one may run it. `machine gone` ends that.
- One case is set aside that was tried for ever before: 16 crashes at one gate, on a machine whose memory the run cannot spare.
- A node that is killed during a task still quarantines the run at once. Else others could lose a third restart.
- A new leader tries a run that is set aside at once, if nodes are idle.
