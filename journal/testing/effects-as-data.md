# Effects as plain data

## The problem
A state machine asked for slow work with a label and three closures: the work, and what to do if it succeeded or failed. So nobody could see in
one place what a node can ask for, and a story could print only the label. File reads hid inside `protocol/`, which claims to do no I/O. The parts
of a node also called upward through seven callbacks, whose cycles kept a dropped attempt's sites in memory unless each was broken by hand.

## The design (a8962e9)
Each kind of work is a struct in `protocol/tasks.py`. One function, `perform` in `runtime/tasks.py`, does them all, for nodes, coordinators and
the simulator alike. The answer is the event `TaskDone`, on which `handle` matches. The parts of a node share a context, to which they add effects.

Two other designs were thought through, and not built:

- **A method `perform` on each struct.** It is as long, and leaves the I/O in `protocol/`.
- **Every method returns its effects.** A site that is placed may cause a shard, a report and several packets, three calls deep, so each of those
  calls would have to gather and pass on lists.

An answer finds whoever asked by the task's identity, and not by ids in it. A run's id and its attempt would not do: a node may drop its share of
an attempt and take it up again while an old task is still under way.

`RunTiles` is not quite plain, since it holds the native loop that all of a node's threads share.

## What it cost
**Our wrong guess was that it would be shorter.** The files concerned grew by about 50 lines of code, because a struct names its fields, and
`perform` names them again. One shared context for each attempt then took the long constructors away, and won that back.

209 simulated seeds told the same stories before and after, line for line. Speed is the same within the noise of a busy host. Each figure is
for four nodes of one thread, with the two versions in turn:

| | Closures | Plain data |
|---|---|---|
| Seconds of gates: `lab`, 400 qubits, 2,000 layers, cap 8; median and range of seven | 1.33 (1.23 to 1.40) | 1.33 (1.27 to 1.64) |
| The same, median of six, after the shared context | 1.31 (1.27 to 1.42) | 1.35 (1.32 to 1.42) |
| `lab`, 64 qubits, 400 layers, cap 64; of four | 1.82 (1.79 to 1.92) | 1.88 (1.71 to 1.96) |
| Milliseconds inside `handle`, in one process: 200 qubits, 400 layers, cap 8; three times the best of seven | 44.9, 39.9, 44.8 | 41.9, 43.4, 43.5 |
