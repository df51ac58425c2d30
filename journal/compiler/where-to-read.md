# A compiled program is read only at its barriers

Three ways to read a run before its end gave wrong values without a warning.

| What the user did | What came back |
|---|---|
| Stopped a transpiled domain wall below a fidelity | ⟨Z⟩ = 0 on every qubit, at a fidelity of 0.985. The next gates' rotations had been fused backwards |
| Read every two layers, with a kick that grew, or one `h` at the end | The curve was a kick behind |
| Read five transpiled steps every two layers | 14 points, some in another basis |

The first repair ([front-end.md](front-end.md)) had made each point *some* beginning of the circuit, and we had thought that enough.
It is not: a beginning that ends half-way through a transpiler's change of basis is of no use to anyone. And it had mended the series
only, while the early stop and `reference --until` still read between the layers of the program.

## One rule

Nothing is fused, swapped or moved across a barrier, so the state at a barrier is the user's. `Header.has_users_state` says so, and no
value is read anywhere else. A series, an early stop, a saved state and the partial result of a cancelled run all follow from it.
That let us drop two special cases for routed circuits: the refusal of `every_layers`, and a warning that qubits might be away.

| Option for the early stop | Verdict |
|---|---|
| Keep with each gate the rotations that were fused into it, and undo them at a reading | Costs no barriers. But gates move as early as they can, so the state would still belong to no step, and swaps stay undone |
| Stop anywhere, and give no values | Never wrong, but the user waits for hours to learn nothing |
| **Keep up to 128 of the user's barriers, or else put them at ends of steps; refuse before the run if there are neither** | The mechanism of a series, used again |

The price is that of a series: the last bits differ from a run that cannot stop, and sweeps cannot overlap across a barrier.

`reference --until` is there to check checkpoints, which lie at any layer. So it keeps its digest, bonds and errors, and loses only the values.

## Where a step ends

Without barriers, the compiler must infer it, and it refuses unless the answer is unique.

1. If each point falls on one of the user's barriers, that is the place.
2. The circuit must be orderly. Either its one-qubit gates come in equal kicks between whole layers, or its pattern of qubits repeats and
   points are whole steps apart. Qiskit writes a transpiled circuit in a topological order with ragged ends, which is neither.
3. The one-qubit gates between two steps are split so that the first part also follows the last layer, and the second part also precedes
   the first. Gates are compared exactly, and failing that by their qubits alone. Exactly one split must fit.

A ramp with a layer of `h` before it and kicks after it is refused: it reads equally well as "prepare; bonds, kick" and as
"kick, bonds; rotate". We first kept the old tie-break, which takes whatever ends the circuit. The test over openings and closings showed that
a final `h` was then mistaken for the end of each step, so the tie-break now applies only if the whole gap ends the circuit.

Later, steps of second order and ladders showed that layers must be counted within steps, and the tie-break went too:
see [the bug](../bugs/series/points-inside-steps.md).
