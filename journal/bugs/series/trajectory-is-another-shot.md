# `trajectory=K` was another shot once more of it was read

**How it showed.** With `at_barriers`, `every_layers` or `stop_below_fidelity`, or with entropies of a circuit with distant gates, shot K's
bits were those of an unrelated trajectory.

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

**Still open.** A job of many shots that reads entropies, where the qubits would be reordered, has other shots than the job without. So
`trajectory=K` without `keep_order` is not its shot K, and nothing can tell from that request. The job warns of it. Nor does a cluster that
compiles the file see that trajectory 0 was named. These ways do not close it:

- Hashing each draw by its number in the circuit. Outcomes of entangled qubits depend on the order in which they are drawn.
- Swapping the qubits home after the last draw. The samples, and so the final measurements, follow the order too, and a series needs it at each point.
- Always keeping the order. Every circuit whose ancillas are numbered last would have large bonds, and be truncated where it is now exact.
- Refusing such a job without `keep_order`. That closes it, but refuses mean entropies that are right, and that the documents offer.
