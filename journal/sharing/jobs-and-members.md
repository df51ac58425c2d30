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

## Not built: batches of small members
A member that is a run costs an entry, several commits and about 60 ms of the leader's round trips, and the leader goes through all
runs of a job whenever it looks at one. That suits 64 caps, and not 10,000 points of a sweep. No such job can be submitted yet, and
a small rung would gain nothing from a batch, so the code would have had no user. This is the design, for when it has one.

- **A batch is a run whose inputs name a range of members,** `r7_1000` for 1000 to 1199. The scheduler, orders, fair shares,
  quarantine and replication take it as they take any run. It claims one node, and has no checkpoints, cuts or horizon.
- **Its node does one task for each member,** with the reference loop, and writes all their points to one file, which it reports
  as a run reports its final point. A lost node ends the attempt, and the next attempt is the whole batch again.
- **When a batch is done, the job takes over its file and erases its entry.** The job keeps a list of (first, stop, file), in its
  own `Saved`, so that replication repairs them. If every copy of one is lost, that range leaves the list, and the policy names it again.
- **`Decision.members` becomes ranges.** `_start_if_needed` keeps a few batches more than there are nodes, and sizes each by the cost
  model to some seconds. A member that is too large for that gets a run of its own, as now.
- **`Policy.truncation_of` becomes `inputs_of`,** to give a member its parameters or its seed. A sweep and shots are then two
  more subclasses of `Policy`, and the client's loop in `frontend/execution.py` can go.

We expect about 250 lines, most of them a second, much simpler kind of share on the node and of controller on the leader.

## Tests
The simulator's ladder seeds hold each member's run to all promises of a run, against a reference at that cap alone, and the job to the
reference's choice of caps. A third of them extend the job at a random moment: with a cap in the middle, a larger one, or a smaller
tolerance. `tests/faults/scenes/test_ladders.py` kills a real leader just before and just after it starts a member.
