# What can take a finished result away

## The problem

A job stops being `done` when it is extended, and when it loses a file. Each way of ending it from there had its own special case, and twelve sequences of ordinary commands
still lost a result or a rung's work, or gave the wrong one. Random faults did not find them: 4,000 seeds of the simulator had cancelled two extensions.

## The rule

**Only a newer result or `delete` takes a finished result away, and only a job's end drops a rung's work.** It lives in the `end` methods of `protocol/drafts.py`, which commands,
lost inputs and failures all go through. It holds for plain jobs and lists too. A job that has been done is never `cancelled`:

| What ends | The job is then |
|---|---|
| An extension | back at its finished form |
| The making of a lost state | `done`, without that state |
| The making of a lost reading | `failed`. It keeps the rest, and is `done` when the reading turns up |

## The options

| Option | Verdict |
|---|---|
| Reopen a job only if it has its inputs | Not enough: they can be lost after it was reopened, and the work can fail for memory |
| Refuse every cancellation of such a job | One that no machine can compute could then never be deleted |
| Accept every cancellation | A repeated call would stop the repair, and a confirmed cancellation would leave a job `done`. So it takes `suspend` first |
| Keep the finished form also while the job is done | It would double the settings in every finished entry. It is noted when the job leaves `done` |
| Reset the decision at an extension, and ask the policy at once | After an upgrade the policy cannot be asked. So the rungs are taken over |
| Park only after a loss | The job would have to know why the policy omits a rung. Every omitted run is parked |

## The test

`tests/simulation/files/test_commands_in_any_order.py` draws 20 steps for each seed: extensions, `accept`, `cancel`, `suspend`, `delete`, wrong verdicts, upgrades and workers that stop.
`tests/simulation/promises/results.py` checks the ledger after every commit, and the observer holds the disks to the ledger. It found these faults in the first version of the rule:

- A job that was done without its state dropped the checkpoints that it had made on the way there. It keeps them now.
- A rung that had just made a reading again was run once more for its state, by a decision that still took it for the last one. A finished rung now waits for the policy,
  and one that catches up is not asked for its state.
- The first rung is reopened to save a lost circuit again, and was then moved to the job's newer arithmetic and computed anew. A run that has its result now ends instead of moving.
- A fork that brought a result back retired the kept state which it shared with the run. It now names that checkpoint too.

At first the old code passed all 24 seeds of the suite too, because the new check was never called. Now 16 of them fail on it.
