# Staircases do the circuit's next gates on their way, and no classical bit is written twice

## The problem

A draw from the state needs [two staircases](../gate/trajectories.md) along the chain, and each step of those costs about as much as a gate.
Written plainly, a layer of 50 gates on 100 qubits is followed by 200 steps. The compiler decides how many staircases there are, and what else they do.

## Which gates run before the staircases

One core of a busy host, 100 qubits, cap 64, the mean of four trajectories. The monitored chains have 20 layers of Haar gates, or 12 at 2%.
The last row is 10 steps of Ising, with a damping channel on both qubits after each gate. A cell has steps, seconds, and the discarded weight.

| Measured in each layer | Staircases for each layer | As late as possible (dd7767d) | **As soon as the circuit goes on** |
|---|---|---|---|
| 2% | 1,847; 0.51; 0.21 | 1,021; 0.40; 0.23 | 1,051; 0.26; 0.17 |
| 10% | 4,362; 1.29; 0.36 | 2,129; 0.85; 0.57 | 1,955; 0.61; 0.34 |
| 30% | 4,216; 0.21; 2e-11 | 3,468; 0.45; 9e-9 | 2,118; 0.21; 8e-10 |
| Damping | | 3,792; 1.29; 4e-4 | 3,744; 1.10; 4e-4 |

The first column is what barriers force. In the other two, each step of a staircase also takes in whatever is ready on its two sites, so
a staircase does a whole layer of gates for nothing. The times vary by a quarter from run to run, and the weights by outcome. Trust the steps.

We first ran every gate that could run, so that one pair of staircases would serve as many draws as possible, from several layers at once. That was the wrong guess.
Measuring shrinks the bonds, and gates that overtake a measurement meet them at their largest: at 10% they discarded 1.7 times as much. It did not even
save steps, because a gate that has run ahead is one that a staircase cannot do for free. Now a gate that is written after a ready draw waits for the staircases.

That has a price where a circuit measures each ancilla as soon as it is done with it. Ten rounds of a repetition code on 99 qubits, written so, take 2,290 steps
where they took 1,608, and five rounds on a 9 by 9 grid take 17,032 where they took 13,069. With each round's measurements written together, both ways take 1,608 and 6,406.

The change first made the damped chain take 8,496 steps. In its first layers each gate opened one more bond, and each draw's staircases spanned all those before it.
So a staircase now also crosses a closed bond if a gate is ready there.

**Not built.** Draws on the leftward staircase would halve the damped row, whose two-qubit channel leaves the rightward one no gate to do. The density of one site is not
valid there, so each would need that of the pair. With channels on one qubit, ten such steps take 1,872.

## Where a staircase stops

The compiler keeps one flag for each bond, and one for each site. A bond is closed until a gate crosses it, and again once the qubits between it and a closed bond are measured.
We thought of following clusters of entangled qubits, which would stop staircases sooner. But truncating a bond that two clusters share entangles them, so only a bond of 1 is safe.
The flags assume a start from |0…0⟩, as a skipped leading reset does. The program says so, and is refused with another start.

## Classical bits

Each measurement writes a new bit, and a conditional one is followed by a choice between the new bit and the old. So a condition means the same wherever and
whenever it is worked out, and the scheduler need only wait for its writers. Bits are routed afterwards, on steps that exist anyway, and are dropped after their last reader.
Teleporting over 300 qubits, with two parities of 150 bits at the far end, takes under 900 steps.

## Order and symmetry

Events cannot be sorted as commuting gates are. The order that is best for the graph of the gates then broke up one long trip into many: QASMBench's
counterfeit coins on 151 qubits took 7,584 steps, and 697 as given. So both orders are routed, and the given one stays unless the other needs fewer swaps.

The search for a charge sees only the plain gates, and the events are then turned into its bases. It may not rewrite Pauli strings, since an event may stand between them.

## Noise

A channel is a mixture if its operators are multiples of unitaries, or if its process matrix is diagonal in Paulis. The second test is for QPY, which keeps Aer's errors only
as Kraus operators. An error of a device can have hundreds of operators. Cholesky's method reduces them to 16, keeps exact zeros, and rounds alike on all processors, which eigenvectors do not.
Both [changed the trajectories](../bugs/circuits/measuring-channel-became-flips.md), so now the first is done only for QPY, and the second only beyond 256 operators.

## What was checked

- Generated circuits on 3 to 6 qubits, with every trajectory run and weighted, against exact density matrices for each value of the bits, to 1e-9.
- A monitored Clifford chain of 1,000 qubits with 1,200 measurements and far feed-forward, against stim, which was given our outcomes.
- QASMBench and MQT Bench 2.4, at 1,000 shots, against Aer's MPS method: counts by χ², and each bit and each parity of two neighbours. Of 28 dynamic files of the first, Aer ran 19
  in 40 s, and all agreed. Of 35 circuits of the second, in eight families, it ran 34, and 30 agreed, as QPY and as OpenQASM 3. The other four are `quantum_metropolis`, whose `while` we refuse.
  The largest files of QASMBench were not tried. On the small circuits Aer is far quicker: 0.05 s where we take 2 to 4.

Steps are scheduled in Python, at some 40 µs each. A circuit of a million steps should be expected to compile for about a minute.

## Which noise is refused, as of release 0.4

If the model has errors for gates but for none of the circuit's, and that has gates on several qubits, the job is refused. A list, or a primitive's call, is refused only if that holds for all its circuits.
Any other circuit whose gates all stay ideal runs and warns, as does a stage `after` another. A model with only readout errors warns only if nothing is measured.

These are refused:

- An error on three qubits or more, unless it is such a `PauliLindbladError`.
- A gate that may be your block or an inverse of a library gate, such as a `QFTGate` that is inverted twice, if its parts would get noise. Decompose it.
- A controlled block whose parts would get noise, if its definition was changed so that it is no longer those parts.
- A definition called `mcx` or the like on more than 12 qubits, if its parts would get noise, since its matrix cannot be checked.
- A `delay` under a model from a backend, because Aer adds that relaxation by code, which is not in the model's data. A file does not say where its model
  is from, so one with relaxation on named qubits counts as a backend's, unless you add `"has_noise_passes": false` to it.
