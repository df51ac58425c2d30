# Which state a job starts from, and what it may follow

**The problem.** Independent tests by models found over a dozen wrong answers around `start_state=` and `after=`: see [the bugs](../bugs/states/). They had three causes. A state was named by where it lay.
A result did not say how it had ended. And only the client checked, so neither HTTP nor a race was covered.

**The design.** A result has an `End` (`results/following.py`): a digest of its final state, of its last values and of each kind of reading, and whether measurements are pending. A partial result has none.
The end is worked out from the result, so those of earlier releases have one too. It is written into a saved state, and a leader makes it from a run's last point. A submission names a kept state by it.
`check_may_follow` then decides for a cluster and for this host alike, and joining only appends.

## How to name a state
| Option | |
|---|---|
| Widen the survey's digest, so that it covers the carried losses | That digest seeds the draws, and is in every stored request and note. Each seeded trajectory would have changed, and no key would have found its job |
| Have the client fetch the survey's digest, and send that | A repeated submission cannot, once the run is deleted or extended |
| A result's `state_digest` | The first guess. It is taken in the program's bases, so spins along X and spins along Y have the same one after a Heisenberg step |
| **That digest with the bases, the order and the parent** | Chosen. Every stored result has all four |

For a folder, a `State` remembers the absolute path and the CRC of each array, which the archives list anyway. Hashing would read a large state several times more. Times and inodes would refuse a state that is saved again unchanged.

## When two jobs have the same start
Equal digests would be the simple rule. But importing the same arrays may round otherwise in another release, and a half-done folder would then be refused. So the sites are compared to rounding, in the user's basis and with their losses.
The digests must be equal only where they decide something: in the draws of a seed that the user has named.

## Measurements at the end of a stage
They could be carried out at the start of the next. But the earlier result has already reported samples of them, and new draws would contradict those. So they are refused, and the message says where to put them.

## What else a stage leaves
Warnings, used seeds and classical bits must reach every later stage, so they cannot be in an `End`, which a leader makes from one run's last point. They are a `Past` (`results/past.py`), which the client sends. Its refusals hold only for new jobs, since refusing in the client had stranded stored ones.

## What is left
- A state that was saved without an end can be held only against the result, by the client. Over bare HTTP, only the columns and the size of a series are checked for it.
- A result file that lacks `bond_limit` goes on with the default limit.
- `State.read` still imports `run`, so the files of `frontend/` still form a circle.
