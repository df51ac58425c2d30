# `trajectory=K` was another shot once more of it was read

**How it showed.** With `at_barriers`, `every_layers` or `stop_below_fidelity`, or with entropies of a circuit with distant gates, shot K's
bits were those of an unrelated trajectory.

**Found by.** The outside review of b0c0a14.

**Cause.** What is read changed the program, and so the places of the draws and their order.

**Fix.** A dynamic circuit keeps all its barriers and gets one at the end of each step, read or not, and its blocks are never fused ahead.
So every series and every early stop has the same gates in the same layers, and the same bits. A point anywhere else is refused. Entropies
and spectra cannot leave the program alone where the qubits would be reordered. They are refused for a trajectory that is named by its
number, with the way to get both.

**Test.** `tests/frontend/test_trajectories.py`.

**Cost.** Gates of a dynamic circuit no longer overlap or fuse across its barriers or its steps. Its outcomes for a given seed change. Ten
steps on 20 qubits with no barriers have these gates and layers:

| Circuit | Before | After |
|---|---|---|
| Brickwork with Pauli noise | 190, 20 | 190, 20 |
| Brickwork, with five qubits measured in each step | 370, 353 | 370, 353 |
| Brickwork with damping after each gate | 607, 524 | 742, 714 |
| Sweeps along the chain with Pauli noise | 190, 37 | 190, 190 |

One pass with distant gates, or with draws from the state, would cost far more: a damped GHZ state took 551 gates for 38. So it gets no
barriers, and `every_layers` refuses it.

**A second case.** A job of many shots that read entropies kept the order given, and so had other shots than the job without. `trajectory=K` was
then not its shot K, and nothing could tell from that request. Now the shots always have the compiler's order, and the entropies are read from a copy that swaps
have sorted (`reference/sorted_copy.py`). In 150 random circuits they were within 2e-14 of a state vector's, and the shots were the same also at a cap of 2.
A submission says whether trajectory 0 was named, so a cluster that compiles the file refuses what `run` refuses.
An independent test of the clients found that a list of files did not pass that on to its compiler. It now does (`test_a_list_of_trajectories_that_would_not_be_those_shots_is_refused_here_and_on_a_cluster`).

That costs up to n²/2 swaps at each point of each shot, where every distant gate took swaps before. Such a shot is never spread over nodes, unless
`keep_order` is given. One that needs the memory of several therefore fails its job, and is told of that option. The guess of its memory leaves out the copy. A program's header and a submission each have one more field.

**What failed.**

- Hashing each draw by its number in the circuit. Outcomes of entangled qubits depend on the order in which they are drawn, and so does truncation.
- Swapping the qubits home after the last draw. The samples, and so the final measurements, follow the order too, and a series needs it at each point.
- Always keeping the order. Every circuit whose ancillas are numbered last would have large bonds, and be truncated where it is now exact.
