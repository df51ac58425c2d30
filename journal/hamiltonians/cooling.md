# Ground states by imaginary time

Later work: [second-start.md](second-start.md), [glance.md](glance.md) and [sectors.md](sectors.md).

**The problem.** A quench needed a start from another program, whose DMRG took seven times as long as the quench.

The gate takes exp(−τh) as it is, and the chain needs no new gauge on the way. So cooling is an ordinary program. It ends with two staircases of identities,
which make the state canonical wherever it is kept. A checkpoint gets the same staircases when it is saved as a state.

Later gates make up for each cut, so the sums of discarded weight say nothing of the state. They are cleared from it. Otherwise they would pass for the start's error in every bar of a quench.

## The steps

Heisenberg, 50 spins, cap 32, on one core of a busy host. An *angle* is a time in units of the energy scale, here 1.5.

| Steps | Energy off by | Time |
|---|---|---|
| Second order at 0.75 for an angle of 100, then 10 of fourth order at 1 and 6 at 0.3 | 3.9e-6 | 7.3 s |
| The same, ending with second order at 0.15 and 0.045 | 4.1e-6 | 6.5 s |
| The same, ending with 8 of fourth order at 1.5 | 5.2e-6 | 6.1 s |
| Second order for 96, fourth order at 2 for 54, and at 0.7 for 2.8 | 4.0e-6 | 1.0 s |

The first three took a second job, as an angle of twice the length fell just short, and that job left for a cluster. So the angle is three times the length.

They also judged convergence in the wrong place. Steps of second order settle 7e-3 above the ground state, and the short polish would not take out a slow mode that those have mixed in.
Now the energy is watched under steps of fourth order, which have negative stages. Those do no harm at these lengths.

With the last row, 36 drawn models of 4 to 10 qubits were within 6e-7, most within 4e-8. The exception had two close levels, was 3e-6 off after four jobs, and said so.
Their states were still 1e-4 off in amplitude, so the long steps became 1.6, and the short ones got an angle of 6.

On one core a cluster costs 2.3 to 3 s and gains nothing, so a search of up to 30 s stays in the caller's process.
A chain with a gap needs no longer for being long. So from 90 qubits on, a job of the least angle goes first: 100 Ising spins took 1.0 s for 2.3.

## A wrong answer, and the mixer

A start with a mirror symmetry can be orthogonal to the lowest state of its sector. The first cure was weak fields along Z in the first eight steps.

That was not enough. On a disordered Heisenberg chain of 40 spins we ended 1e-7 *below* TeNPy's DMRG, at any cap and with its mixer too. DMRG from our state then fell by another 0.023.
Both had been caught in an excited eigenstate near the Néel start, and we had called it converged. A ferromagnet of 14 spins stayed in its false vacuum likewise, 0.28 too high.
None of 200 drawn models had shown this, nor did 40 more of 14 spins that were drawn to: a far valley needs a long chain or a weak field.

Now the first quarter of the rough steps cools under only the terms that flip bits, and the weak fields. That spreads the state over its sector, so every valley gets weight, and one
that is lower shows as an energy that falls. Both cases are now right. The disordered chain takes three jobs and 20 s, and the others cost the same as before.

## Close levels

Two levels 6e-4 apart passed for converged, with 94% of the weight in the upper. The energy fell steadily, but the end of a fast decay made the second fall half of the first.
So only a ratio below a third now counts as a decay. That made 200 spins at cap 32 cool three times as long for 1e-8, beside 5e-4 from the cap.
So a fall that is small beside the variance no longer counts.

## Wide terms

A wide term is its core between controlled gates. Those conserve the count only if they are CZ, which serves a fermion's hop. With others, rounding would leak into a lower sector
and grow exponentially, so such terms are refused if the Hamiltonian has a sector to keep.

## Steps that fuse

The compiler made one gate of all steps on a lone pair, or on qubits that no term flips. That gate left a weight of e⁻²⁰⁰ of most states, which the kernel took for a wipe-out.
Such models now get a barrier after every pair of ramps, at which nothing is read.

## The variance

H² as Pauli strings has 11,000 terms at 50 spins, and passes the limit of a request at about 170. A walk with a branch for each pair of states of the operator needs 25 branches at any length.

## Against DMRG

[The figures of that time](../testing/figures-before-0.4.md#hamiltonians) have the medians. The three runs of 50 Heisenberg spins took 1.51, 1.99 and 1.93 s. DMRG took 9.2, 7.9 and 8.0 s with the four sweeps
that reach the same error, and 11.0 s by its own rule for stopping. The long chain grows about as the square of its length, and DMRG's time in proportion, so DMRG should win beyond some 300 spins. That was not measured.
