# `converged` needs a second start

**The problem.** A falling energy and a variance cannot tell the lowest state from an excited one, from a mixture of close levels, or from a state that one large weight has kept from moving.

| Option | Verdict |
|---|---|
| Mix for longer | On paper only. Imaginary time spreads a particle as the root of the time, so that takes the square of the length |
| Mix again and cool again within one program | On paper only. `--submit` would have a verdict too. But no job could go on from the last, and the state that is kept might be the worse one |
| A second start from bits of a random walk | On paper only. It is as local as the first, so both may fall into the same wrong well |
| **A second start that is stirred in real time** | Chosen. Gates that nearly swap carry a particle along the chain in as many layers as it has qubits, and keep the sector |

Stirring and mixing have the same Hamiltonian, so mixing alone would keep just the slow waves that stirring leaves behind. A kick by random fields between them gives the spread state slow waves of its own.
The second start has the first's weak fields with the other sign, so of two close levels it favours the other. Its flips are all equally strong, so that it has no edge states to remember.

The two *states* are compared, and not what is read: a quench from the state may read anything. They agree within an infidelity of 1e-5, beyond what the cap costs.
With that limit alone, 50 Heisenberg spins took 10.7 s for 1.5, as the second start ended 2.5e-5 away and needed a doubling. Its energy showed that this was a level that decays. So then 1e-4 will do.
Our guess that the second start's fields had slowed it was wrong: with a quarter of them it was 3.5e-5 away. The stirring does that. Without it the distance was 5e-7.

## Before and after

By `python -m tests.hamiltonians.verdicts`. A verdict is *false* if a `converged` state is not the lowest, or any state is mostly outside its sector.

| Drawn models | Before | Now: converged | Now: not converged | Now: refused |
|---|---|---|---|---|
| `ground`, seeds 16 to 133 | 72 converged and right | 70 | 2 ferromagnets | |
| | 33 false | 19 | 12 | 2 |
| | 13 not converged | | 13 | |
| `chains`, seeds 15 to 92 | 68 converged and right | 66 | 2 | |
| | 6 false | 3 | 3 | |
| | 4 not converged | | 4 | |

No verdict is false now. On new seeds, from 1,000 on, none was false in 260 small models and 66 chains. Of the 55 small ones that did not converge, 39 had one large weight,
11 had edge states, 4 had a count of domain walls and were refused, and 1 was a ferromagnet. Of the 10 such chains, 9 were dimerised.

## The cost

One run each, on one core of a very busy host, in seconds. The energies are the same to all digits.

| Case of `benchmarks/hamiltonians.py` | Before | Now |
|---|---|---|
| `heisenberg`, twice | 1.8, 2.1 | 4.1, 6.1 |
| `gapped` | 0.83 | 1.8 |
| `critical` | 2.2 | 4.6 |
| `glassy` | 28 | 25 |
| `frustrated` | 24 | 27 |
| `stiff` | 26 | 48 |
| A dimerised chain of 200 free fermions, which is not among them | 5.3 | 60 |

The last row is the worst case. A long chain with a gap used to settle in one short job. If it has a count, its second start needs the whole time, which grows with the length.

A job that is only submitted has no second start, so it is never `converged`. A search from `run:r12` confirms it.
