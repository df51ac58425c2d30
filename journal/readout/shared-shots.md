# Shots that draw the same outcomes are run once

**The problem.** A circuit of three qubits with one measurement in the middle has two trajectories, and each of its 4,096 shots was a whole run: 10 s against Aer's 0.03 s.
On a device's layout of 400 qubits, each shot also paid 38 µs for every qubit that nothing touched.

**The bound.** A shot needs one random number for each draw and for each qubit of its sample, at 0.5 µs each. So those 4,096 shots need 8 ms, and two runs of 2 ms.

## How shots are shared

| Design | Verdict |
|---|---|
| Walk the tree of outcomes, and keep the state at each fork | Not built. It needs a state for each level, and a turn would have to save them all. It also shares the gates before a fork, which for rare errors is a factor of two at most |
| Record each shot's draws in a trie, and look later shots up | Not built. A long noisy shot has millions of draws, and they would be in every bookmark |
| **Run one shot with a company of others,** who part when their own numbers say so | Chosen. It holds one state. A bookmark gains only lists of numbers, and the order in which draws are made does not matter |

The means must have the bits of the binary tree over single shots. Each level of that tree is now one array operation over its distinct pairs.

The random numbers of the draws are those of 0.2. Those of a shot's final sample are not. Seeding NumPy's generator for each shot took 14 to 23 µs, or 55 to 95 ms for 4,096, which alone is up to three times Aer's time.
They are now hashes like the others. Hashing many shots at once with NumPy was costed at 1,350 array operations for BLAKE2b, and would gain nothing.

## Groups

Shots share only within a group, and groups had about eight shots. A static count of the outcomes is far too high for syndromes and for weak noise. So the trial of the first shot, which already found the likely bond, now takes 511 others along.
From the sizes of the companies that part, it guesses how many trajectories are common, and what share of the shots is alone. A group is made so large that the common ones take an eighth of it.
The guess is rough: it said 7.5 for a circuit with 16. On one core such a job then moved to a worker process, which took 0.98 s for 0.42. A short job that only one core can work on now stays in the caller's process.

## Idle qubits

Reading only a part of the chain in the runner would have given other last bits than a shot that is set apart and run on a cluster. So the compiler leaves out the sites that have no gate, after all else, and the program lists the places of the others.
Random numbers go by place, so shot K is the same alone, where nothing is left out. It is done only where observables and samples are all that is read.

## Figures

Local single runs on one core of a busy host, through the `Backend`. The circuits have two layers of gates between measurements, and a correction after each.

| Qubits, measurements, shots | Ours, s | Aer, s |
|---|---|---|
| 3, 1, 4,096 | 0.07 | 0.23 |
| The same among 400 qubits | 0.14 | 0.24 |
| 5, 4, 4,096 | 0.42 | 0.38 |
| 4, 7, 4,096 | 0.49 | 0.26 |
| 12, 2, 4,096 | 0.17 | 13 |
| 3, 16, 128, which share nothing | 0.67 | 0.02 |
| The same among 400 qubits | 0.84 | 0.04 |
| 6, with 20 gates depolarised by 0.5%, 4,096 | 0.41 | 0.008 |

Sharing gives the first row, and leaving out idle sites the seventh. A distinct trajectory still costs 2 to 5 ms, nearly all of it Python. In the last row Aer uses a density matrix.
The 144 circuits that qiskit-addon-cutting makes of a small ansatz, with 4,096 shots each, took our `Sampler` 2.1 s on two cores, and Aer's 15.7 s.

**A sweep on 12 qubits** was profiled too. On one core, 500 points took 3.2 to 3.5 s against Aer's 1.1 to 2.0. Gates are 4% of that, compiling 28%, the reading 39% and opening pages 10%.
No function has over 3% to itself, so it would take running many points through each pass at once. That was not done.

## The published runs

`python -m benchmarks.lists.branches` at 7829a695, twice with each of the seeds 9441 to 9443, in milliseconds. [figures-before-0.3.md](../testing/figures-before-0.3.md#shots-of-dynamic-circuits) has the host.
Every bit's mean was within five standard errors of Aer's. We do not know why one run took 1,666 ms, where the same circuit had taken 614.

| Qubits, measurements | Ours | Aer |
|---|---|---|
| 3, 1 | 66, 76, 55, 71, 61, 63 | 146, 143, 141, 137, 153, 149 |
| The same among 400 qubits | 130, 116, 128, 112, 114, 136 | 143, 155, 145, 134, 143, 166 |
| 5, 2 | 115, 91, 75, 80, 81, 93 | 213, 187, 171, 195, 183, 178 |
| 5, 4 | 134, 146, 159, 146, 176, 157 | 205, 205, 250, 198, 277, 215 |
| 4, 7 | 631, 614, 575, 543, 614, 1,666 | 207, 202, 203, 199, 212, 306 |
| 8, 3 | 135, 142, 153, 136, 132, 212 | 550, 595, 534, 605, 539, 581 |
| 12, 2 | 130, 153, 134, 140, 143, 143 | 7,535, 7,213, 7,299, 7,178, 7,415, 8,201 |
