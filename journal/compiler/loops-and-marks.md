# Readers keep loops, and guessing only adds marks

**The problem.** Every reader flattened a circuit's loops, and 521 lines then guessed where its steps had been. So a user who had written `kick; for (…) { bonds; kick; }` was refused,
because the kicks "could end one step or begin the next", though the loop said which. One class counted layers, looked for barriers and guessed, and the code that placed barriers called it.
That guess also orders a dynamic circuit's draws, so it could not be touched without fear.

**The design.** A reader gives a `Repeat` for each outermost loop whose passes are equal: where its rows start and stop, and how many passes it has. Then three things happen, each by itself.

| | Does | Knows nothing of |
|---|---|---|
| `steps/marks.py` | takes the user's marks: barriers, and the ends of a loop's passes | layers, guesses |
| `steps/adding.py` | adds the points and the ends of steps. It asks `guessing.py` only for places that the user has not marked | the rows that will be written |
| `barriers.py` | puts a barrier at each mark that is needed | where a mark came from |

Whatever ran had to compile to the same bytes. That decided most choices.

| Option | Outcome |
|---|---|
| A loop as a body and a count, unrolled by a later pass | Not built. Readers fuse batches of 2¹⁸ calls as they go, and where a batch ends decides the order of products. An unrolling pass would have to cut at the same calls, or change the bits of every long loop |
| A mark as a row, like a barrier | Not built. It would stop the fusing of a two-qubit body, and shift those batches |
| Every loop gives marks | A loop over the qubits is a layer, and no step. And in `kick; for { bonds; kick }; bonds` the guess succeeds, with other places than the loop's |
| A loop marks a dynamic circuit too | It would add barriers, and so change seeded shots |
| **A loop of equal passes that holds all two-qubit gates of a unitary circuit** | Chosen. The guess must then find the loop's own places or refuse, since both ends of the circuit hold the ends of a pass. A loop between joined half steps marks nothing |

Layers are still counted by the shortest pattern, also inside a loop: a pass may be two steps of second order, which have six layers as steps and five as one run of gates.
A sweep's shape keeps no loop, since its stored bytes would change. If its first point needs the loop, each point is compiled by itself.

**A wrong guess.** We expected the gain to be in transpiled loops, and this work to remove code. But the transpiler leaves a loop's passes alike, so the guess could already see their pattern. And no rule of the guess could go, as circuits
without loops need each. The compiler has grown by about 180 lines, mostly the openings of new modules. The guess is now closed: what it refuses needs a barrier or a loop.

## Against 24e3b521

Each compilation was logged in both versions, with a hash of the whole program file.

| Circuits | Same bytes | Same refusal | Refused before, and now run |
|---|---|---|---|
| Those of `tests/circuit/` | 3,589 | 2,520 | 0 |
| Every workload of the benchmarks, in both versions of OpenQASM, with and without barriers, read in six ways | 484 | 44 | 0 |
| The fuzzer's front-end targets | 5,971 | 1,443 | 62 |
| Random nested loops in OpenQASM 3, read in six ways | 5,526 | 1,493 | 181 |

Two kinds of case differed, and neither by this change. Seven QPY files of the fuzzer [leave a choice](../bugs/results/coordinator-compiles-other-bits.md), and are now refused.
In four cases Qiskit's transpiler gave another circuit from call to call, for one seed. Wherever it gave both versions the same one, they made the same program.

CPU seconds of three runs each, in turn, on a busy host. All gave the same bytes in both versions.

| Circuit | 24e3b521 | Now |
|---|---|---|
| `lab`, 3 million gates | 2.62, 2.62, 2.34 | 2.58, 2.01, 3.29 |
| 500 qubits and 2,000 layers, read at barriers | 0.63, 0.48, 0.59 | 0.60, 0.61, 0.73 |
| A loop of 10,000 steps on 200 qubits, as text | 2.55, 2.36, 2.31 | 2.16, 1.93, 2.41 |
| The same, read every 100 layers | 3.44, 3.30, 3.39 | 2.26, 2.40, 2.05 |
| A loop of 5,000 steps, as an object | 0.43, 0.29, 0.26 | 0.39, 0.27, 0.37 |
| The same, read every 100 layers | 1.17, 0.78, 1.19 | 0.79, 0.69, 0.56 |
| 100 steps on 40 qubits with measurements | 0.27, 0.22, 0.30 | 0.26, 0.26, 0.22 |
| 300 points of a sweep | 1.76, 1.33, 1.93 | 1.70, 1.21, 1.32 |

Only a series of a loop differs beyond the noise. It gains because nothing is left to guess.

## The circles of imports

`readers/qiskit.py` chose between the unitary and the dynamic reader, and also held the base class of the latter. That class is now in `calls.py`.
`definitions.py` and `modifiers.py` do call each other, since a definition may hold a modified gate and a modifier opens a definition. Joining them would have made one file with two jobs, so the first hands the second an `Opener`.
`lint-imports` now allows no circle among the readers, at any depth.
