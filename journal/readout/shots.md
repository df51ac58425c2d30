# Shots as the members of one job

## The problem

A unitary circuit has one final state, and its shots are samples of that. Each shot of a dynamic circuit is a [trajectory](../gate/trajectories.md), and
so a whole run. There may be a million of a millisecond each, or two that each need many machines. [Lists of circuits](../sharing/jobs-and-members.md) already
covered both ends, and we wanted no second mechanism.

## What we chose

The cluster compiles the circuit as any other. If it proves dynamic, and has two shots or more, its request is replaced by a list of members
that all name the one program (`results/members.py`). A member is a *group* of consecutive shots. From there on it is a list: batches, repair,
quarantine and large members needed no change, but that a node also fetches a start state for its batches. The policy `Shots` is one line.

A node runs the program once up to its first draw, and keeps those sites and points for all shots (`reference/members.py`). After 16 Trotter steps on 100 qubits
and one reset, the first shot took 0.65 s and each later one 0.15 s. Sending the shared sites around would have needed a checkpoint and an order between members.
Computing them again costs each core one shot's time at most. Large shots share nothing.

## Means whose bits do not depend on the groups

| Option | |
|---|---|
| A member for each shot, added up in order by the leader | A million results of 2 KB or more. Not built |
| Groups whose size follows from the number of shots alone | No size suits both a table of 10,000 numbers and a list of 100 circuits. Not built |
| Exact sums, in integers | Each value needs a known scale, which a weighted sum of Paulis or a truncation error of 1e-14 lacks. Not built |
| **One binary tree, in which a group of 2ᵏ shots is a branch** | Chosen. The cost model may pick any k, and the reference may pick another |

A branch is saved as an ordinary `Result`, so a batch's file has one type, and a large shot's result is a branch of one. For that, joining two branches uses only what a
result holds: a count, means and standard errors. A value that is the same in all shots then has an error of 0, where a sum of squares would leave about 1e-8.
A partial result stops before the first missing shot, since quick shots are not a fair sample.

## The cost model was wrong by a factor of 30,000

It takes bonds to be as large as the cap and the gates allow. But measurements keep them small, and people give a generous cap. For a repetition code of 101 qubits
and 10 rounds, at a cap of 1,024:

| | Seconds a shot | Memory | Each shot is |
|---|---|---|---|
| The model | 4,300 | 11 GB | a run of its own |
| **The model, at twice the largest bond of a trial** | 0.06 | 1 MB | part of a batch |
| Measured | 0.13 | | |

So the first shot is tried when the members are listed, in the sandbox. The trial gives up at bond 32, and is left out above 131,072 gates or with a start state.
It decides only groups and places, and no bit. A shot whose bonds grow far beyond the first's may use more memory than it was granted.

## What a mixture does not have

Amplitudes, Schmidt values, a state to save and a fidelity to stop at are refused, and `--trajectory K` gives them for one shot. Ladders are refused too. We could have
compared the *means* at two caps, but the rule for error bars is calibrated on single states. On a monitored chain of 14 qubits, 35, 23 and 15 of 40 shots drew the same
outcomes at caps 32, 16 and 8 as at 64. So the docs advise running half the cap with the same seed, and promise no more.

## Speed

`python -m benchmarks.lists.shots`, on 100 qubits at bond 64, on two cores of a shared AMD EPYC. Our time includes compiling and starting the workers.

| Circuit | Our shots a second | Aer's | Ratio | Answers apart, in standard errors |
|---|---|---|---|---|
| Monitored: 24 layers of random gates, a tenth of the qubits measured in each | 2.7 | 0.024 | 114 | 0.9 and 0.3 |
| Noisy: 16 Trotter steps, each coupling depolarised by 1% | 3.9 | 0.21 | 19 | 1.0 and 0.4 |

Each is one run, of 64 shots for us and of 4 and 12 for Aer. The two distances are those of the means of ⟨Z⟩ and of ⟨Z⟩². The aim was a ratio of 3.

**Aer's LAPACK mode crashes on this processor,** so these are against its own SVD. On a Xeon, the faster of the two took 10.5 times as long as we did for a unitary circuit at this cap.
Most of our time is in the kernel: 0.46 of 0.53 s for a noisy shot, and 0.78 of 0.92 s for a monitored one. So we found nothing to mend here.
These figures are from before [the steps that split only one site](../gate/trajectories.md#what-it-costs).

The first monitored run was reported as wrong, by 20 standard errors. A qubit that is measured last has the same value in every shot, so the check had divided rounding by rounding.
The same seed was run again with a floor under the variance. The table has that run's distances, and the first one's times, as the host was then calmer.

**Tiny circuits are where we lose.** Teleportation takes 1.2 ms a shot, over half of it in the reading, which is built for long chains. It has only four distinct trajectories,
and remembering them by their outcomes would save their gates. But each shot's final sample would still need its reading, so that gains less than a factor of two. It was not built.

## Tests

The simulator's seeds from 5·10¹⁷ run shots in groups of 1 to 4, as runs of their own, in lists and from a saved state. Each batch is held against the plain loop from gate 0, and the
combined result against single shots that were never grouped. One planted bug shares the first draw, and another drops the last group. `tests/faults/scenes/test_lists.py`
kills a node, the leader twice and a machine during 300 shots, and one of the campaign's researchers submits shots.

## Standard errors and costs, as of release 0.4

An observable is computed exactly in each trajectory, not estimated from its sample. So its standard error is at most about that of as many shots on
hardware, and often far less. It allows for one outcome that was never drawn, so that of a Pauli string is at least 2 / `shots`.
Gates can spread one error to every term of a sum, so a sum's is at least that times its weights, added up. Whatever the circuit, an unseen event then moves a mean by k standard errors in under e⁻ᵏ of runs.

- A staircase stops where the circuit shows that nothing is entangled, and a qubit that has just been measured needs none. Teleporting hop by hop takes at most three steps a qubit.
- Qubits that no gate touches cost nothing, if the run starts from |0…0⟩ and reads only observables and samples.

Some shots become ordinary runs, which can use several machines and their memory: one that may take over five minutes, each of a few that take over a second,
and up to 1,024 others that turn out not to fit on one node, unless their entropies need a sorted copy. Any shot has checkpoints if it takes long. A job may have 2²⁰ shots, and 2²⁶ bits in their samples.
