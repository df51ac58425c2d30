# A job has members

## The problem
Many chains were run in three ways. The leader changed one run's cap in place for a ladder, the client looped over a list of
circuits, and a third piece of code joined the results of separate runs. Sweeps and shots would each have added another.
The first way had reached far: the site, the kernel, shards, manifests, replication and the run's controller all knew of
rungs. It was also slow, as rungs went in turn. `--error-bars` took 1.7 times the plain run on 8 cores and 2.0 times on 32,
though half the cap is about a fifth of the work.

## The design
A *job* is one submission, one place in the queue and one result. A *member* is known by a number, and its settings never
change. A *policy* (`results/policies.py`) says which members are needed, given the points so far, and combines their results.
Each member is an ordinary run. `protocol/leader/jobs.py` starts those that the policy names and stops the others, in the same
commit as any change to them, so the store never shows a job that disagrees with its runs.

Where the job itself is kept was the main choice. Only the last of these was built, so it is argued and not measured.

| Option | Why not |
|---|---|
| A job's entry for every submission | A second entry for each of 40,000 kept runs, and a migration of release 0.1's stores |
| The submission's entry is a parent that never runs, and all members are its children | A plain run that is later given more caps would have to become a child, but its files are named after it |
| The first member's run also serves as the job | Its phase is not the job's: a tolerance gives up its first rung, and goes on |
| **The first member's run has the job's id and keeps the inputs. Only a job with a policy of several members gets an entry of its own** | Chosen. A plain job is stored exactly as before |

Smaller choices, each of which removed a special case:
- **A member's number means what its policy says.** For a ladder it is the cap, and the run is `r7_64`. So a new cap in the
  middle of a ladder needs no renumbering, and a policy that is asked again finds the runs that it had.
- **Further members are made only once the first has begun.** A waiting ladder is then one run in the queue, and all members can
  take the arithmetic that the first was bound to. Otherwise two could start at one tick on machines that round differently.
- **One history for the job,** whose events name their `member`. Histories for each run, merged when read, have no order that
  survives a leader whose clock is behind, and a history may only grow.
- **Members share the job's inputs and working copies.** Copies of their own would have made them wholly ordinary runs, but a
  start state can have tens of gigabytes.
- **A bug in the leader is contained by the job.** Its runs are drafted together, so an exception spoils all their drafts.

## What was given up
- **Rungs share no checkpoints.** They could share only while bonds were at most half the smaller cap, which in a quench is
  about 1% of the time. A ladder whose smaller cap is never approached now computes the circuit twice, though side by side.
- **The kernel no longer counts whether a cap mattered.** A tolerance must still notice that, or it would climb to its limit.
  It now applies the same rule to the bonds at each point, of which there are up to 16 even without a series. For an echo, whose
  bonds may swell and shrink between two points, it also requires that no more was discarded than the cutoff alone could take.
- **With `--save-state`, every rung of a tolerance saves its final state,** since no run knows whether it is the last. The job
  drops the others when it ends.
- **Rungs side by side need memory at once,** about a quarter more for half the cap. The scheduler starts one only if it seems to fit.
- **If one member fails, the job fails at once,** and the others keep their checkpoints. Before, the smaller caps had always finished.

## Measured
The wall time of `bondchain run --error-bars`, over that of the plain run, on four cores of a shared Intel host. Old and new
ran alternately, three times. The state digests were equal in all.

| Circuit | The host | Rungs in turn | Side by side |
|---|---|---|---|
| `chain`, 100 qubits, cap 64: one long chain of gates, so cores are idle. About 3.7 s | calm | 1.23, 1.28, 1.38 | 1.05, 1.09, 0.96 |
| `lab`, 64 qubits, cap 128: every core is busy. About 3.5 s | calm | 1.14, 1.17, 1.20 | 1.10, 1.14, 1.17 |
| the same | overloaded | 1.12, 1.06, 1.09 | 1.39, 1.28, 1.10 |
| the same, on four nodes of one thread | overloaded | 1.30, 1.33, 0.98 | 1.45, 1.22, 1.30 |
| `ising`, 100 qubits, cap 64. About 1.3 s | overloaded | 1.21, 1.26, 1.32 | 1.28, 1.30, 1.16 |

So the half cap now hides in cores that the whole one leaves idle, and gains next to nothing where there are none: its work has to be done.
The rows of the overloaded host show mostly its noise. On 32 cores, bars now cost 1.03 times the plain run where they cost 1.24, and 1.49 where they cost 1.53 ([the runs](../code/folders-and-words.md#what-it-did-to-behaviour-and-speed)).
A tolerance still goes in turn, and chose the same caps: 20.7, 20.6 and 21.2 s before, and 25.1, 21.7 and 20.4 s after, on the overloaded host.

We had expected less code, and got about 440 lines more. A quarter of that is from splitting the leader's one class into five files. The rest
is what [the earlier entry](../readout/tolerance.md) foresaw: commands, status, history and results each need a case for a job with members.

## Batches of small members
A member that is a run costs an entry, several commits and about 60 ms of the leader's round trips. That suits 64 caps, and not 10,000
points of a sweep. A list of circuits is now one job (`results/members.py`), whose small members go out in batches.

We had planned that each batch be a run of its own on one node, whose file the job takes over when it is done. Only the second of these was built.

| Option | |
|---|---|
| A run for each batch | The job must create, size and erase runs, take over their files, and keep a few more of them than there are nodes. Each has its own record of failures, and the scheduler fills only three of an owner's runs abreast |
| **All small members are one run, and the plan deals batches to its participants** | Chosen. It is one claim, so fair shares, quarantine, suspending, cancelling and the history needed no new case. A list with no large member has no job's entry at all |

- **Nothing remembers what is left.** The ledger has the saved ranges, and the plan the dealt ones. The gaps are worked out from those
  at each tick, so a lost attempt, a lost file and a new leader are all the same case (`protocol/run/batches.py`).
- **A lost node ends the attempt, as for any run,** and the other nodes lose their unsaved batches too: at most three each, of about 2 s.
  Dropping only that node would have needed a second set of rules for health and blame. Until the grace period is over, the others go on.
- **To quarantine, a member's number is a layer.** So a harmful member fails its list by name, and what was saved is kept.
- **A batch's file holds whole results, not points.** So a member may itself be a ladder, as the Estimator's `precision` needs.
- **Small or large is decided once, from the cost model** at the largest bonds that the cap and the gates allow. A member is large above
  30 s, or above 1 s if it is also a thirty-second of the list. The model cannot see that bonds will stay low, and was 100 times too high
  for the shallow circuits of 50 qubits below. Trying each member in a batch first would mend that, but the node would then have to report which it gave up.

What is left out: a list has one cap, and no saved state at either end. It may have 1,024 large members, whose entries stay. A large member
cannot be a ladder, so the primitives then submit each circuit by itself, in turn.

### The interpreter's lock
A member's gates go through the native loop. At 12 qubits and 33 gates it then takes 1.3 to 1.8 ms, of which 0.65 to 0.9 are outside its gates
and its reading. But the reading is mostly Python too, and threads that all want the interpreter hand it over at every call into C.
We tried letting members begin in turn, each with a head start (commit 4ef2173, and then only while members spent under a quarter of their time in gates).

Milliseconds for each member, from the first batch dealt to the last saved. Medians of three, on six cores of a shared host, at cap 64:

| Nodes × threads | 12 qubits, 33 gates | 50 qubits, 147 gates | 50 qubits, 294 gates |
|---|---|---|---|
| 1 × 1 | 2.3 | 7.2 | 27.7 |
| 1 × 6 | 2.4 | 9.6 | 12.3 |
| 1 × 6, in turn | 2.8 | 7.6 | 13.9 |
| 6 × 1 | 0.47 | 1.8 | 5.3 |

Turns lost as often as they gained, and are gone. **A node's threads do not speed up members of a few milliseconds; only more nodes do.** So
`bondchain run` starts a node for each core if a list has 32 members. A shared cluster with one node for each machine runs about 400 tiny members
a second on each. Processes under a node would mend that, but its checks of CPU time, memory and crashes would have to follow them there.
[That has been built since](sweeps.md), and the node for each core is gone.

### Measured
10,000 circuits of 12 qubits, sent by an ordinary user to two nodes of one thread, took 80 s: 52 to compile here, about 20 to send and check in
the sandbox, and 7.5 to run, in under 40 batches. So **compiling is now most of a sweep,** and on one host tiny sweeps are no quicker than before:

| The Estimator on 500 points, two tries | A run for each | One job | Aer |
|---|---|---|---|
| 12 qubits | 3.4, 3.8 s | 4.1, 4.6 s | 0.3, 0.3 s |
| 50 qubits | 9.1, 7.0 s | 7.8, 5.6 s | 3.0, 2.9 s |

We expected 250 lines, and it took about 1,050 with comments: the list's files, its sandbox task, its result and the front end were not in that guess.

### Where sweeps and shots go
The protocol knows of a member only its number, `cost_s`, `memory_bytes`, `gate_count` and `is_large`. All else is behind `MemberList.circuit(number)`
and `reference/members.py`. So [sweeps](sweeps.md) and shots only had to give `MemberList` another way to make member *k*.

## Tests
The simulator's ladder seeds hold each member's run to all promises of a run, against a reference at that cap alone, and the job to the
reference's choice of caps. A third of them extend the job at a random moment: with a cap in the middle, a larger one, or a smaller
tolerance. `tests/faults/scenes/test_ladders.py` kills a real leader just before and just after it starts a member.

Seeds from 10¹⁷ have lists, with batches as small as one member. At every commit each saved batch must hold the results of the plain loop, no member
may be both saved and dealt or be either twice, and a finished list must have them all. Four planted bugs show that those checks can fail.
`tests/faults/scenes/test_lists.py` kills a node inside a member, the leader before and after it saves a batch, and then a whole machine.

## Rare cases of an extension that fails, as of release 0.4

| If, when it was extended | Then |
|---|---|
| the run was making a lost file again | It finishes that first. Until then a further `cancel` is [refused, unless the run is suspended](../../docs/operating/troubleshooting.md#files-that-are-lost-and-turn-up) |
| the run had failed for the loss of its circuit | If you cancel before the circuit is saved again, it is `failed` as before, keeps what it had, and refuses a further `cancel` |
| an earlier version was leading | It goes back too, but a tolerance becomes the ladder of the caps that it had run |
