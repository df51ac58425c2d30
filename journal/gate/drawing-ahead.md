# Draw weak damping without the state, and readout errors without trajectories

## Damping

**The problem.** 300 shots of 50 qubits under thermal noise took 37 s, against 11 s under Pauli noise. The kernel had 8.5 s of that. Each of a shot's 294 channels left the native loop, so that
Python could find a density matrix, and nearly always drew "nothing happened".

**What was done.** In any state, the edge after outcome k lies between the least and the greatest eigenvalue of the sum of the first k operators K†K. Gershgorin's discs bound those, with no library.
If a shot's random number is clear of every such band, its outcome is known when the page is opened, as under Pauli noise. For 100 shots the time fell from 13.2 to 4.6 s, where Pauli noise takes 2.4 s, with the same outcomes.

- A shot must have the same bits whichever others go with it, and one of those may force the step back to Python. So both ways give the kernel the same matrix, unscaled, whenever the outcome is sure to leave a thousandth of the weight.
- The outcome's chance, which the pessimistic fidelity needs, is then the weight that the kernel finds anyway. We first meant to use its bound, which would have doubled the exponent of the magnification.
- Parting the shots whose numbers are unsure from the others would also have worked, but would have run up to twice as many trajectories.

**What is left** is the staircases: 1,128 gates for 294. A shot with no jump under a mixture of unitaries and resets needs none, but no single page can know that.

## Measurements in mid-circuit

A fair coin always needs the state. For 100 shots of a monitored chain, working out the steps that draw nothing only once for all shots, and one trip fewer through the loop for each draw, gave about a tenth.
The profile is then flat: of a shot, the kernel has an eighth, each of 49 draws and its way out of the loop and back half, and the final reading a quarter. The next step would be to draw in C, with the classical bits on the sites
inside the loop. That is a second implementation of recipes, and we did not build it.

**It was a wrong guess that the draws had to be in C.** Following a recipe takes some 20 µs in Python. About 200 µs of a draw went on taking four sites out of the loop and putting them back, and on listing the products of a density matrix.
So the kernel now calls Python at a step that needs its sites (`kernel/following.c`), and finds the density matrices itself. Recipes keep their one implementation, and the classical bits wait beside it. A single gate goes the same way.
A node's loop still stops at recipes, as a gate there must be granted its memory.

| Change | 300 shots of 50 qubits, on one core of a busy host | Aer, just afterwards |
|---|---|---|
| Before | 7.5 s | 3.5 s |
| The kernel asks | 4.2 | 3.7 |
| ... and no left traversal where only samples are read | 4.5 | 4.4 |
| ... and `pickle` no longer searches every module for msgspec's `UNSET`, which took 0.8 ms for each message to a worker | 3.5 | 3.4 |

These are the seconds of `python -m benchmarks.slow_paths monitored --input N`, in turn on a 32-core AMD EPYC, with Aer's in brackets:

| Qubits | 37afcbba | 52b93e56 | Over Aer, by the medians of the ratios |
|---|---|---|---|
| 50 | 9.27 (3.92), 5.98 (2.33), 5.48 (2.27) | 4.75 (3.64), 2.94 (2.34), 2.88 (2.28) | 2.41, and now 1.26 |
| 24 | 7.12 (2.93), 6.26 (1.70), 4.07 (1.71) | 4.01 (2.74), 3.38 (2.82), 2.46 (1.76) | 2.43, and now 1.40 |

So it is not level. These times include the start of a worker process, about 0.35 s, which one core does not need: the model takes a shot for 65 ms, and so the job for a long one.
Of a shot, the kernel now has a third, the last reading a third, and following recipes a fifth.

The sites of 120 generated runs, with blocks and in single precision, have the bits of 37afcbba, and so have the shots of a noisy circuit and of one with feed-forward. Two things went wrong on the way:

- Python was first called through ctypes. An interrupt that comes while the kernel runs is raised as the callback begins, before any `try`, and ctypes drops it and returns an undefined value. So the kernel calls Python itself, and keeps the exception.
- The density's products first claimed their memory one by one, each on top of what was held already. That counted the held tensors twice, which the test of a measurement's claims caught. They are now claimed as one list.

## Readout errors

A model with only readout errors carried out every final measurement, so each shot was a run: 2,000 shots of 40 qubits took 19 s, against Aer's 0.9 s. Now the circuit stays unitary, the program's header has two chances for each bit,
and the bits are misread when the result is assembled. The chances are in the digest, so that a release which does not know them refuses the program.

Copies of a bit must be misread together, and a condition must see the misread bit. So the rule holds only for a circuit that the unitary reader accepts. Beside other noise the shots are trajectories anyway, and keep their seeds.
