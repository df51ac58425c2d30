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

## Readout errors

A model with only readout errors carried out every final measurement, so each shot was a run: 2,000 shots of 40 qubits took 19 s, against Aer's 0.9 s. Now the circuit stays unitary, the program's header has two chances for each bit,
and the bits are misread when the result is assembled. The chances are in the digest, so that a release which does not know them refuses the program.

Copies of a bit must be misread together, and a condition must see the misread bit. So the rule holds only for a circuit that the unitary reader accepts. Beside other noise the shots are trajectories anyway, and keep their seeds.
